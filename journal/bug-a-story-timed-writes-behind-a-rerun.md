# A story took the wait behind a rerun for a lock that a panic had kept

Kind: bug. Area: testing. Status: fixed.

**How it showed.** `statements_panic_under_locks_and_in_payments` said "a write to d0.slow was kept waiting" in 7 of 200 seeds, and in none of 600 before
[whole transactions ran again](bug-whole-transactions-conflicted.md).

**The cause.** The story shows that a panic frees its locks by demanding that the next writes take under 400 ms. That supposes that nothing else keeps writers waiting, and it is the
only story that sets this limit beside the usual workload. One in fifteen of that workload's transactions arrives whole and has a ROLLBACK TO. After a conflict it now runs again with
precedence, and [the other writers wait](../docs/transactions.md#whole-transactions). We traced all seven seeds. In each, the write was waiting in `Locker::rehearse` for one such
bystander, which had precedence for 350 ms or more, and not for a lock. The panic had no part in it.

**Why the node is unchanged.** That wait is how a whole transaction avoids a conflict, and it lasts a round trip for each step. A shorter rerun, or precedence only from the third run,
would make the failure rarer and no more. To let this write pass, a shard would have to know which tables the rerun has yet to read. We have not tried that.
The cost is real: a plain write can take over 400 ms on a healthy cluster, if others send such transactions to its database.

**The fix.** The story sends its four transactions twice. The first time has the same limit, the same checks and the same bystanders, but those send a transaction with a ROLLBACK TO
a statement at a time (`Workload::avoid_reruns`). The second time the workload is as it was, so that panics still meet reruns: there every other check is made, and the writes
must commit, but are not timed. No other story's seeds change.
