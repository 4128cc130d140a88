# An UPDATE without RETURNING puts no ids in order

Kind: bug. Area: committing. Status: open.

We found it while mending [the same for locks](bug-a-sequence-was-used-before-the-lock.md). An open transaction adds to a balance without `RETURNING`, and inserts an entry with a serial id and that balance. Another does the same, and commits first.
The balance is right, but the entry with the highest id has the older one. In PostgreSQL the second would have waited.

Such updates keep no other writer waiting, by [design](row-locks.md), while ids are drawn at the statement and not at COMMIT.

## What was built

In "Take turns for ids after an UPDATE without RETURNING", whoever draws from a sequence first waits for its *turn* at each row that it has so changed. Whole transactions wait too, and those that draw nothing do not.
That wait never fails. A holder loses its turns after 5 s, and a waiter goes on out of turn in a cycle, or after a quarter of its `statement_timeout`.

In the simulator, 32 open transactions on one row put no entry out of order, where they had put 525. They committed 118 times a second, where they had 300.

On three real nodes, clients changed up to three of six rows in three databases, with an entry for each. A third sent their transactions whole. Each figure is from one run on a busy machine, of a3d88760's release build or the tests' build with turns.

| Load | Entries out of order | Commits | Longest transaction | Errors |
|---|---|---|---|---|
| 24 clients, rows in one order, 12 s | 528, then 0 | 1,257, then 442 | 0.5 s, then 3.8 s | None |
| The same in any order | 607, then 47 | 1,152, then 196 | 0.6 s, then 12 s | None |
| 48 slower clients, any order | 874, then 24 | 1,634, then 108 | 1.2 s, then 20 s | None |
| 24 clients in one order for 40 s, four of them with `RETURNING`, and a `lock_timeout` of 10 s | 663, then 0 | 1,850, then 1,622 | 3.0 s, then 10.4 s | None, then 55P03 for 5 of those four's 49 transactions |

## Why it was taken out

The last row is a new error in a program that works on a3d88760. Those who wait for a turn already share the row's lock, and newcomers join them. So the row is seldom free, and whoever wants it alone starves.
"Take out turns for ids" removes it all. It also left ids out of order behind a slow holder.

## What is left to try

A change could queue behind those who wait to lock its row, though that makes writers wait who never draw.
COMMIT could instead draw afresh the values that its client has not seen, if it also corrected the session's `currval`. That would not help an INSERT with `RETURNING id`.

The test is `known_bug_an_update_without_returning_puts_no_ids_in_order`.
