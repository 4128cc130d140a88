# Under overload, a slow payment was refused long after it was sent

**How it showed.** The audit's flood, behind a finite bucket, had refusals that took up to 18 s, of 5 allowed.

**Cause.** By reading: a gateway tries again only in a transaction's first second. A payment that had waited for threads and run at length, and was then aborted, got 40001 at that point.

**Fix.** Its coordinator runs it again, up to three times, with the patience of work that has run once. Counting the gateway's second from the abort was tried first. That also runs
a whole aborted chain of brief payments again, which kept their clients waiting in `connections_are_reset_under_a_chain`.

**Test.** `a_slow_payment_is_run_again_after_an_abort`. The audit has not been run again on a quiet machine. On a busy one, before this fix, 3 refusals in 931 took 5.2 to 6.9 s
because an owner could not be reached, and this does not mend those.

**A late vote.** Such a payment was still refused if a log stalled for a second just as it prepared. If it is over 4 s old by then, its coordinator now waits a vote's deadline and runs it
again, within the same three tries. Where the bucket stays slow, that puts its refusal off further. The story is `a_slow_payment_is_run_again_after_a_late_vote`.
