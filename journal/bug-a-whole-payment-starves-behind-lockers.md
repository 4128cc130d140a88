# A whole payment across databases starves behind lockers

Kind: bug. Area: committing. Status: open.

An independent test of transactions, run by a model, kept six rows in four databases locked in turn, each for up to 0.4 s. One query string that updated them all had no answer in 25 s. PostgreSQL takes about 2 s. Nothing is lost, and a3d88760 does the same.

A whole transaction holds no row, so that it cannot deadlock. It gets only a pass, which the next waiter takes away after 100 ms, and which ends with each attempt of its part. So all its rows must be free at once.

One fix was built, in "Give a starving payment its rows, and mend waits for locks", and taken out in "Take out firm passes". After two waits, a payment kept a pass on each of its rows for up to 20 s, and gave way where it might close a cycle.
The payment then had its turn. But `code_that_locks_first_needs_no_retry` failed in 2 of 60 seeds, in which a client waited for 10 s. Giving way sooner did not help. We guess that a payment whose order is the opposite of the lockers' loses every cycle.

Longer passes alone would not do, since they end with the attempt. After a second of waiting, its coordinator should take real locks part by part, and on a deadlock give them up and start again unseen.

The test is `known_bug_a_whole_payment_across_databases_starves_behind_lockers`.
