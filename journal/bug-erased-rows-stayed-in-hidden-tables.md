# Erased rows stayed in tables that nobody could see

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of the operator's tools, run by a model. After DELETE, `VACUUM FULL` and the wait, a row was still in the bucket and in each new backup.

**Cause.** Temporary tables, a COPY's staged rows and a half-built index are trees of the database's file. If their node died, or the file was copied or backed up meanwhile, they went only when
another session made a temporary table there, or a slice with each definition. Their pages were live, so a purge kept them.

**Fix.** Each purge first lists them, asks the nodes which holds still have a session, and drops the others and every job whose term has lapsed. It uses the statements that sessions and jobs do, so the
same checks guard what is in use. While a node that may have a hold is silent, the purge stays due.

**A second cause,** which the new test of indexes showed: with thousands of free pages, a purge on a node with a small cache never ended. It fetched 512 of them, took the lock, found them evicted, and gave up after 200 ms,
630 times in that run. It now tries such a batch once more, for up to 2 s.

**Considered:** doing it in `VACUUM FULL`. That misses the daily purge, and a job whose 45 s had not yet run out.

**Cost.** One local read for each purge, and a question to each node if it finds anything. Where the cache cannot keep a batch, that database's writers wait for a read of the bucket for each.

**Tests.** `a_purge_drops_the_temporary_tables_of_dead_sessions_and_no_others` and `a_purge_drops_an_index_that_was_half_built_when_its_database_was_copied_or_its_node_died`.
