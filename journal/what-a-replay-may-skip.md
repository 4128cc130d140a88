# What a replay lets SKIP LOCKED skip

Kind: decision. Area: committing. Status: current.

COMMIT runs a statement again. To give a worker the same job, SKIP LOCKED must then pass over a job that has come to stand before it. But stored code [may go another way](bug-a-replay-skipped-free-rows.md), and must then see every free row.

These rules were weighed. Only the first and the last were built.

| A replay skips | What goes wrong |
|---|---|
| All that the first run did not take | It stores what no serial order gives |
| Only what the first run skipped | A worker gets 40001 whenever an urgent job comes, its batch was not full, or its queue was empty |
| Only what is locked, and as in the first rule if the answers then differ | A replay on a newer snapshot would hand out rows that it has not locked, and the second try is as wrong as the first rule |
| All that the first run did not take, if it then changes just the same rows | Code that now needs a voucher, and does nothing if none is free, changes the same rows |
| **Query by query** | Below |

Each query that looks at locks is named by its text and by how often that has run. A first run lists *remarks* among its locks: which such queries ran and with what arguments, which took rows, which locks were busy, and whether it changed nothing.

- A query that took rows keeps to them. So does every query of a statement that changed nothing, such as an empty poll. In a write, that holds only for a query whose rows go straight to the client, or that reads no table.
- So does a query that ran with the same arguments, if only another's change can have brought a row in. That row counts as still locked by its writer. It must involve one table, once, which the transaction had not updated before it first searched it.
- In a function that mentions such locks, a `FOR` loop's rows are remarked too. At a row that is new, it is refused advisory locks and the rows of the loop's tables, on the same terms.
- Any other query skips only rows that are locked now, or were busy the first time.
- If a replay has passed over a free row and either run changes something, each query that did so must have found rows of its own, and all of the first run's rows must have been found. Otherwise it is a conflict.
- At COMMIT all this is only the fallback. A run that [takes every free row](bug-a-replay-dropped-a-claim.md) stands instead, if it gives the same answers.
- A replay before COMMIT [may take no new row](bug-a-move-handed-out-a-job-without-its-lock.md).

**Formats.** Remarks use the messages that there were. The one for a busy lock is a new variant in format 13, and [a name until then](bug-an-upgrade-failed-open-workers.md).

**Cost.** Two reads of SQLite's count of changes for each statement, and a few bytes for each such query, each turn of such a loop, and each row that was skipped.
At first only the queries that took rows were remarked. That [refused ordinary workers](bug-stricter-locks-refuse-four-transactions.md), which we did not foresee.

`workers_keep_what_they_were_told_when_jobs_come_and_go` holds one side of the rule, and `a_search_that_its_own_writes_have_changed_skips_no_free_row` the other.
