# Slow payments locked each other out

Kind: bug. Area: committing. Status: fixed.

**Found by** the simulator, in one of 128,364 fresh seeds: `storm_of_large_transactions` 881030202, on a3d88760.
One node's requests to the bucket took 326 ms longer, which is too little to have it replaced. A payment between two of its databases had no answer and no refusal for 20 s.

**Cause.** Both parts of each payment had to upload under their locks, so both *led*, and leaders were locked slowest first. The two took the same time but for chance, so half of the payments locked in one order and half in the other.
Two of those then held the lock that the other needed. Each should have given up after about as long as its own part took. But `Locker::run` took "the lock is held slowly" for one more thing that a rehearsal would supply, and went round again until four times that had passed.
By then neither had time left to run, so both failed, and the next two did the same. Five payments committed in 15 s, where there was time for twenty.

With parts that really differ, as when A is large in one database and B in the other, it needs no slow node. Such payments waited for two minutes.

**Fix,** in `txn/locking.rs` and `shard/locker.rs`:

- Leaders whose times are within a factor of two count as equal, and go in the usual order. So chance no longer makes a cycle.
- A part that holds other locks gives up when it is told to. The other transaction then gets the lock, with time to run.
- The one that gave up waits twice as long next time, and then three times, so that it outwaits a rival that has lost less often.

| Four payers, large at opposite ends, 1.4 s each | Longest wait |
|---|---|
| Before | Over 14 s in 26 seeds of 40, and up to 120 s |
| Names decide who gives up | Over 14 s in 45 of 200. The same side always lost, for as long as the other kept coming |
| Losses decide | Over 14 s in 8 of 200, and at most 18.4 s |

Falling back on the order of names would end every cycle, but one merchant's slow statement would then hold another's lock for all its length.

**Cost.** Nothing for a payment that has no slow part. A leader that has lost twice may keep its first lock for twelve times as long as its own part took, where it was four.

**Tests.** The stories `large_payments_beside_a_slow_node_take_turns`, which failed in 39 seeds of 40, and `payments_that_are_slow_at_opposite_ends_take_turns`.
