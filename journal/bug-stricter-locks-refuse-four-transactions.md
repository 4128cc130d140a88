# Stricter locks refused four kinds of transaction

Kind: bug. Area: committing. Status: fixed.

Found by an independent test of b8d66375, run by a model. a3d88760 commits all four, and so does PostgreSQL. None stored anything wrong.

## A worker starved

A function claimed jobs until a query found none, or called `pg_try_advisory_xact_lock` for each row of a loop. A job came, the replay took it, and COMMIT got 40001: 0 of 15 commits.
A first run now also records the searches that found nothing, and a loop's rows: see [what a replay may skip](what-a-replay-may-skip.md).
The test is `a_worker_whose_code_ran_out_of_jobs_does_not_conflict_with_a_new_one`.

## A handler gave up a lock

A function locked a balance, declined, and caught its own error. A deposit followed. The lock had gone with the block, as in PostgreSQL, but our COMMIT still checks the answer.
To keep the lock, as a3d88760 did, gives others 55P03 and deadlocks that PostgreSQL does not have. So the row *lingers*: it can be locked at once, and a change waits for at most 5 s and then goes on.
That wait is the cost. A payer who stays open for longer can still get 40001.
The tests are `a_row_that_a_handler_has_given_up_is_not_changed_before_commit` and `..._makes_nobody_fail`.

## SET CONSTRAINTS locked nothing

A deferred key that was checked early left its parent free to be deleted. A transaction now remembers the first 1,000 parents of its deferred keys, and locks them when it checks those.
The test is `a_deferred_key_that_is_checked_early_locks_its_parent`.

## Any lock made a large COMMIT run again

While anyone held any row of the database, a COMMIT of 30 MB got 53200 on a node of 256 MiB, and a slow one ran again under the shard's lock.
An image now carries its *footprint*: the locks that its work wanted. COMMIT looks those up, and runs again only if one is taken. Comparing tables alone would have left every load of entries beside a locked account as it was.
Beyond 100,000 rows, and for work that began while nobody held a lock, only the table is known.

It costs 24 bytes for each row that an open transaction changes or refers to, and the search for each such parent, where only a statement's first 1,000 were looked at.
The test is `a_large_commit_does_not_run_again_for_the_lock_on_another_row`.
