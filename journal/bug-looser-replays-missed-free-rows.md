# The fixes for refused workers let a replay miss free rows

Kind: bug. Area: committing. Status: fixed.

Found by an independent test of 29da1600, run by a model. [The fixes for refused workers](bug-stricter-locks-refuse-four-transactions.md) and for locks brought these.

| How it showed | Fix |
|---|---|
| After a worker's claim, none of its writes counted as its own, so a search for an overdraft missed the row that it had overdrawn | Only writes to a table that it has already searched are excused |
| A search whose subquery read its own table missed a row that its own write had brought in | A second read of the locked table counts as another table |
| A loop stored "busy" for a new row's free key | A new turn that was refused a lock may not write |
| COMMIT took a new job that broke a deferred key, and failed | A free run that fails gives way to one that stood |
| LOCK TABLE held a table while it waited for its definition, and deadlocked the migration | A definition takes ROW EXCLUSIVE first |
| A reader's FOR SHARE got 40001 after 256 locks on other rows | Only an exclusive lock moves past forgotten holders. One that writes nothing can still get that 40001 |
| In a large database, a definition behind LOCK TABLE got 40001 for overload | It gives up the shard's lock, waits, and begins again |
| UPDATE with RETURNING passed a row that lingered | Its footprint lists the change too, so it is its COMMIT that waits |

The tests are `a_worker_stores_nothing_that_rests_on_missing_a_free_row` and `lock_table_does_not_deadlock_a_migration_of_that_table`.
