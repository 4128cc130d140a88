# A whole payment across databases starved behind lockers

Kind: bug. Area: committing. Status: fixed.

An independent test of transactions, run by a model, kept six rows in four databases locked in turn, each for up to 0.4 s. One query string that updated them all had no answer in 25 s. PostgreSQL takes about 2 s. Nothing was lost, and a3d88760 does the same.

**Cause.** A whole transaction holds no row, so that it cannot deadlock. It got only a pass, which the next waiter takes away after 100 ms, and which ends with each attempt of its part. So all its rows had to be free at once.

**Fix.** Once a wait has been in vain, it *insists*: its parts take firm passes on their rows in the client's order, and keep them for up to 20 s. A pass gives way to whoever it would deadlock. The parts then go round again, keeping what they have, until none has had to wait. That takes a new request, in format 13.

**What failed.** The first version, in "Give a starving payment its rows, and mend waits for locks", was taken out in "Take out firm passes", since a client of `code_that_locks_first_needs_no_retry` waited for 10 s in 2 seeds of 60. It had two mistakes.
It looked for cycles by the payment's token, which differs on each shard, so it saw none across databases. And after giving way it began again with nothing, in the order that had just lost.

**Cost.** None unless a transaction has waited for a row and lost it. Lockers then wait for it, as in PostgreSQL, and their owner asks all nodes for their waits up to ten times a second.

The tests are `a_whole_payment_across_databases_gets_its_turn_behind_lockers` and `a_whole_payment_that_insists_on_its_rows_deadlocks_nobody`.
