# Stricter locks refuse four kinds of transaction

Kind: bug. Area: committing. Status: open.

Found by an independent test of b8d66375, run by a model. a3d88760 commits all four, and so does PostgreSQL. None stores anything wrong. The commit stays, since it ended [stored results that no serial order gives](bug-a-replay-skipped-free-rows.md) and writes that passed locks. No fix has been tried.

| How it shows | Cause | What is left to try | Test, after `known_bug_` |
|---|---|---|---|
| A function claims jobs with several queries, of which one finds none, or calls `pg_try_advisory_xact_lock` for each row of a loop. A job comes, and COMMIT gets 40001 | [The query that found nothing takes the new job in its replay](what-a-replay-may-skip.md). Each call of the lock function counts as a query of its own | Replay by the old rule first, and let that stand if the statement then changes exactly what it did | `a_worker_whose_loop_ran_out_of_jobs_conflicts_with_a_new_one` |
| A function locks a balance, declines, and catches its own error. A deposit follows, and COMMIT gets 40001 | `release_undone` gives up the block's locks as PostgreSQL does, but its answer is still checked at COMMIT | Keep such locks, at the price of waits that PostgreSQL does not have | `a_handler_gives_up_a_lock_whose_row_is_checked_at_commit` |
| After `SET CONSTRAINTS ALL IMMEDIATE`, a DELETE of a checked row's parent does not wait, and COMMIT gets 40001 | `lock_parent` skips a deferred key, and the early check takes no lock | Lock when the key is checked | `a_deferred_key_that_is_checked_early_locks_nothing` |
| While anyone holds a row of any table of the database, a COMMIT of 30 MB gets 53200 on a node of 256 MiB. A slow one runs again, and other lockers wait 1.4 to 3 s for it | `may_pass_a_lock` does not ask which tables are locked, so the whole transaction is replayed | Compare the locked tables with those that it wrote | None |
