# A moment and the present order two writes differently

Kind: bug. Area: committing. Status: open.

Found by an independent test, run by a model: at least two cycles in 204 queries of a fleet table, the first with no fault.

Two transactions write one database each, at the same time. A has the earlier stamp, but its log is slower. A fleet table's moment falls between the stamps, so its query waits for A, and sees A without B.
Meanwhile a reader of the present sees B, which is stored, and then misses A, which is not. No serial order has both readers. Each sees only whole transactions, and all that was acknowledged before it began, so sums are right.

A moment orders by stamps, and the present by what is stored. We infer that `bucketbound.as_of` with a fresh `now()` does the same, in 0.2.0 too.

Having reads wait for every unsettled write would mend it, and slow the reads of every busy database. They need wait only for writes below a moment, but every owner must then hear of that moment before any stamps above it. We have tried neither.

The test is `known_bug_a_fleet_table_and_the_present_order_two_writes_differently`.
