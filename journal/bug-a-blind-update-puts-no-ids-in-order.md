# An UPDATE without RETURNING puts no ids in order

Kind: bug. Area: committing. Status: fixed.

We found it while mending [the same for locks](bug-a-sequence-was-used-before-the-lock.md). An open transaction adds to a balance without `RETURNING`, and inserts an entry with a serial id and that balance. Another does the same, and commits first.
The balance is right, but the entry with the highest id has the older one. In PostgreSQL the second would have waited.

Such updates keep no other writer waiting, by [design](row-locks.md), while ids are drawn at the statement and not at COMMIT.

## The first attempt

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

## The fix

Before a step draws from a shared sequence, it takes a real lock on each row that its transaction has changed since it last drew: `sql/src/locks/draws.rs`. The mode is SHARE ROW EXCLUSIVE, which rows did not use, so the last release can inherit it.

- It does not wait for those who have only changed the row. Their COMMIT waits for it, since that may draw too.
- On such a row nobody passes a waiter. Passing is what starved lockers the first time.
- The wait is out of the client's order, so in a cycle it is this wait that fails, with 40001.
- Rows in other databases are locked by one more step each, from format 14 on: `node/src/gateway/interactive/draws.rs`.
- A holder that has lost its locks commits only if nobody has drawn since. If it drew in another database, its rows' owner cannot tell, and gives 40001.
- Beyond 50,000 rows, it locks their table. ROLLBACK TO gives the locks up. A handler gives up those of its block's own changes.

We did not build the other way, in which COMMIT draws afresh. It would keep a busy row fast, but not for `RETURNING id`, which most frameworks send, so the lock is needed either way.

## What it costs

[A later fix](bug-payments-that-draw-ids-all-but-stopped.md) took the lock from whole transactions, and most of the deadlocks from open ones.

A busy row now commits once for each round trip to the bucket in this pattern, as it does under FOR UPDATE. In the simulator, 24 clients on two rows in two databases stored about 10 entries a second for the busier one, none out of order and with no error.
Four of them used `RETURNING`, under a `lock_timeout` of 10 s, and the longest transaction took 4.6 s. That is one seed. We did not repeat the runs on real nodes.

A transaction that draws nothing takes no new lock. One that arrived whole but runs step by step now lists its changed rows, which we have not timed.

Two transactions can still close a cycle that PostgreSQL would not have. Both update two rows without reading the first back, and the one that draws first then locks the second. We infer this from the code.

The tests are in `sim/tests/locked_code/ledgers.rs`. The mistake is `draw-without-lock`. `ids_follow_balances_in_a_storm` checks the order of ids under faults.
