# Payments missed every deadline beside a node that was a little slow

Kind: bug. Area: committing. Status: fixed.

**How it showed.** A node's requests took 280 to 400 ms, too little for it to be replaced. Payments with it were refused for 20 s and more, large ones above all.

**Cause.** Votes had 600 ms, and one can need three requests in a row: an upload, the log's last write and its own. A large prepare uploads first for that reason, but
a part that ran again after an abort did not. It was late, and its abort had the next run again.

**Fix.** A part that runs again uploads first too. And a voter that has taken 450 ms is given 1.5 s for the next 10 s. The prepare says so, so that
the other participants do not let the transaction expire meanwhile. The same goes for a voter that has given up because its own log was 400 ms late, as it is
time and again behind large writes on a busy link. It then bears a lag of 1 s (`a_voter_bears_with_its_own_large_log_writes`).

**Cost.** A healthy database that is in a payment with such a node can wait 1.5 s for it, where it waited 600 ms. A voter that is silent is given up as soon as before,
and so is one whose log stops after it has been prompt.

**Tests.** `large_payments_get_over_an_abort_beside_a_slow_node` failed in 15 seeds of 60 before, and `a_slow_voter_is_waited_for` in 4. The longer deadline hides the mistake
`upload-ignores-latency` from its old story, so `a_slow_nodes_first_large_payment_is_not_aborted` now catches it.
