# What a replay lets SKIP LOCKED skip

Kind: decision. Area: committing. Status: current.

COMMIT runs a statement again. To give a worker the same job, SKIP LOCKED must then pass over a job that has come to stand before it. But stored code [may go another way](bug-a-replay-skipped-free-rows.md), and must then see every free row.

These rules were weighed. Only the first and the last were built.

| A replay skips | What goes wrong |
|---|---|
| All that the first run did not take | It stores what no serial order gives |
| Only what the first run skipped | A worker gets 40001 whenever an urgent job comes, its batch was not full, or its queue was empty |
| Only what is locked, and as in the first rule if the answers then differ | A replay on a newer snapshot would hand out rows that it has not locked, and the second try is as wrong as the first rule |
| **Query by query** | Below |

Each query of a statement gets a number when it first looks at a lock. A first run lists *remarks* among its locks: which queries took rows, which locks were busy, and whether it changed nothing.

- A query that took rows keeps to them. So does every query of a statement that changed nothing, such as an empty poll.
- Any other query skips only rows that are locked now, or were busy the first time.
- If a replay has passed over a free row and changes something, each query that did so must have found rows of its own, and all of the first run's rows must have been found. Otherwise it is a conflict.
- A replay before COMMIT [may take no new row](bug-a-move-handed-out-a-job-without-its-lock.md).

**Formats.** Remarks use the messages that there were. The one for a busy lock is a new variant, and waits for format 13. Until then a transaction that was refused a lock can get 40001 at COMMIT, if that lock is free by then and something else has changed.

**Cost.** Two reads of SQLite's count of changes for each statement, and a few bytes for each query that took rows and each row that was skipped.
A statement that finds no row, writes all the same and is replayed after a row has come is now given that row, or 40001. So is an empty poll that has `pg_try_advisory_xact_lock` in its WHERE and never came to call it. That [refuses ordinary workers](bug-stricter-locks-refuse-four-transactions.md), which we did not foresee.

`workers_keep_what_they_were_told_when_jobs_come_and_go` holds the other side of the rule.
