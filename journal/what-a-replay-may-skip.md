# What a replay lets SKIP LOCKED skip

Kind: decision. Area: committing. Status: current.

COMMIT runs a statement again. To give a worker the same job, SKIP LOCKED must then pass over a job that has come to stand before it. But stored code [may go another way](bug-a-replay-skipped-free-rows.md), and must then see every free row.

| A replay skips | What goes wrong |
|---|---|
| All that the first run did not take, as in a3d88760 | It stores what no serial order gives |
| Only what the first run skipped | A worker gets 40001 whenever an urgent job comes, its batch was not full, or its queue was empty |
| What the shape of each query allows | We built this, and it leaked [three](bug-a-replay-dropped-a-claim.md) [times](bug-looser-replays-missed-free-rows.md) [over](bug-a-claim-through-a-join-conflicts.md). No query shows what the rest of its transaction reads |
| Only rows that others have written since | A worker gets 40001 when an older job becomes ready through another row |
| Anything, if it then writes what it wrote before | Two workers finish the last two children, and neither finds the parent |
| **What both of the last two allow, but a search that is full may keep its choice** | Below |

A replay first takes every free row. That is a serial order, and stands if the client was told the same. Otherwise a second replay keeps to the first run's rows, and is judged by what it does.

**Which rows it may pass over.** One of these must hold.

- The search took just as many rows in the free replay, so only its choice differs.
- Another transaction has written that row since, so that it counts as still locked. The owner compares the row in the transaction's snapshot and on the tip. It need not look if the search judges each row of one table alone, with the same arguments and after the same writes of its own.

**What it may write.** Each step remarks two hashes for each searched table: of the rows that the transaction has left there, and of all that was written by statements which read it. The replay must come to the same. To add to a number counts as the same write whatever others have added.
If a plain search's writes differ, as a running total does, a third replay runs on a copy of the tip in which the passed rows are as in the snapshot. If that writes the same and passes over nothing, those rows had no part in it.

- Statements that come with COMMIT first run as steps, if a search has read more than its own rows.
- A deferred trigger, or a statement after a move to a newer snapshot, has no first run. It conflicts if it writes and reads a table that such a search consulted.
- A replay before COMMIT [may take no new row](bug-a-move-handed-out-a-job-without-its-lock.md).

**What this gives up.** A search is true of the moment at which it ran, as in PostgreSQL, so a plain read after a move may show a job that it passed over. An advisory key has no row to look up, and a new owner may lack the snapshot. A search through a join that came up short then gets 40001 when a job comes.

**Formats.** Remarks use the messages that there were. The one for a busy lock is a new variant in format 13, and [a name until then](bug-an-upgrade-failed-open-workers.md).

**Cost.** An open transaction hashes the first 100,000 rows that it writes. A worker's COMMIT replays twice when a new job stands before its own, and three times if its writes differ too.

The tests are in `sim/tests/locked_code/claims.rs`.
