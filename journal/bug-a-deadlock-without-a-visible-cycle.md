# A deadlock without a visible cycle

Kind: bug. Area: committing. Status: fixed.

Found by an independent checker of clients' records, written by a model, in one run of 2,870 commits under 14 faults.

**How it showed.** Two of four nodes had been cut apart for 16 s. A transaction updated two rows of one database, and got 40P01 after 1.3 s. The only other that wanted both took them in the same order. Nothing wrong was stored.

**Cause.** The record shows that the other had updated the first row without `RETURNING` and the second with it, and committed 0.3 s after the error. So it had lost its first lock and held the second, and its COMMIT waited for the first again.
[An earlier fix](bug-a-deadlock-was-found-where-there-was-none.md) covered only a transaction that had nothing left in that database. A takeover loses such a lock, and gives the same 40P01 in the simulator.
That run had none, and its logs do not say what lost the lock. A build that traced every lock lost none in 17 more cuts.

**Fix.** A replay's wait is out of its client's order, however it came about. So in any cycle it is the one to fail, and gets 40001. Other nodes learn of that from format 13 on.

The test is `a_commit_that_waits_for_a_row_again_gives_way`.
