# A whole payment across databases starved behind lockers

Kind: bug. Area: committing. Status: fixed.

An independent test of transactions, run by a model, kept six rows in four databases locked in turn, each for up to 0.4 s. One query string that updated them all had no answer in 25 s. PostgreSQL takes about 2 s. Nothing was lost, and a3d88760 does the same.

**Cause.** A whole transaction got only a pass on each row that it had waited for, which the next waiter took away after 100 ms. So all its rows had to be free at once.

**Fix.** After two waits in one database, or half a second and a vain rehearsal across several, its passes become *firm*. It takes one on every row, in the order of its statements and one database after another.
A waiter takes a firm pass away after 20 s, or after 100 ms if the graph of waits may lead back to itself. The payment then starts again, and nobody hears of a deadlock.

We first did this only across databases. The test still starved, on the four rows of one database. And a pass at first gave way only after a second, so that a locker waited for 10 s in 2 of 60 seeds of `code_that_locks_first_needs_no_retry`.

**Cost.** Lockers wait for such a payment, as they do in PostgreSQL. Nothing changes for a payment that meets no lock. No message has changed: a coordinator asks for firm passes by the length of a grace, which a3d88760 ignores there.

**Tests.** `a_whole_payment_across_databases_gets_its_turn_behind_lockers` and `a_whole_payment_that_insists_on_its_rows_deadlocks_nobody`.
