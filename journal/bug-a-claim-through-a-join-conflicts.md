# A claim through a join conflicted, and other claims stored wrong bills

Kind: bug. Area: committing. Status: open.

Independent tests of the fixes for replays, run by models, found these.

- A function that claimed a job through a join, a subquery or a changed variable got 40001 when a new job came. So did a loop that had taken the key of a job which another then finished. a3d88760 commits these.
- A transaction reserved as many units as were ordered, and billed for them. The order was raised before COMMIT, which billed three and reserved one. It took a search that called a function, a bare `pg_try_advisory_xact_lock`, or a bill in another statement. a3d88760 does this too.
- A search passed over a row that its own transaction had overdrawn or inserted.
- A session named as Debezium's lost its row locks at its first write, so a job was given out twice.

**Cause.** A replay decided from the shape of each query whether it might pass over a free row. Debezium's reads were ended before a write even if they held locks.

**Fix.** A replay is now [judged by the rows that it passes over and by all that it writes](what-a-replay-may-skip.md). Reads that hold locks stay in their transaction.

A worker that stores the queue's depth beside its claim still gets 40001 when an urgent job comes. a3d88760 stored the new depth with the old job, which no serial order gives.

So did one that adds its job's amount to a float, a first upsert or a running balance that another has changed meanwhile, since all that a statement writes counted as derived from each table that it reads.
A third replay now shows whether the passed rows made the difference. It needs their names, and a search that judges each row alone. So a claim by advisory locks or through a join still conflicts there, as `known_bug_a_worker_with_a_running_total_and_a_key_conflicts` shows.

**Tests.** `sim/tests/locked_code/claims.rs`.
