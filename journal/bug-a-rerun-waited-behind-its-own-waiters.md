# A transaction that ran again waited behind the writers that were waiting for it

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A merchant had 600 connections writing one row through a node of two threads, and one more sent whole transactions that had to run again. In 12 s, 579 plain writes and 4 of those 10 transactions
got 40001, and the platform's writes to that database waited for 2.4 s. Without the one connection nothing was refused.

**The cause.** Two fixes met. While such a transaction has [precedence](bug-whole-transactions-conflicted.md), the other writers wait, and each keeps its place among the merchant's
[transactions under way](bug-one-roles-flood-slowed-the-others.md). Its COMMIT then needed a place too, and none could come free before it had given up, 2 s later.

**The fix.** A session that has precedence, or is asking for it, needs no place. A database gives precedence to one at a time, so that is no way round the bound. The same load then had no refusal, and twice the writes.

**The test.** The story `a_rerun_passes_the_writers_that_wait_for_it`, which failed in every seed.
