# A sequence was drawn from or set before the lock was held

Kind: bug. Area: committing. Status: fixed.

An independent test of transactions, run by a model, found both with no fault.

- Inside BEGIN, a function locked an account and inserted an entry. It drew its id before it waited, so the entry with the highest id had an old balance.
- `LOCK TABLE t; SELECT setval(s, max(id)) FROM t` set the sequence by the rows from before the lock, and even if `NOWAIT` failed. Two invoices got one number.

**Cause.** A step took its locks once it had run to its end. But it stopped earlier when it needed a sequence, and kept what it was then granted.

**Fix.** Such a run lists the locks that it had come to. Its owner takes them, moves it to a newer snapshot if need be, and holds them while the values are reserved.
One reservation still serves many calls. The locks between them are taken first too. But if one of those is a later statement's, or its key may be a made-up value, it is not waited for, and the reservation ends there.
At first none of them was waited for. A loop over 3,000 accounts beside ten lockers then ran again for each busy row, and took 0.7 s where it had taken 0.4.
The statement's next locks are taken first as well, since `RETURNING setval(...)` is worked out before its row's lock is noted. A statement that calls `setval` ends its step, so that a later one's lock cannot change its answer unseen.
The first version stopped checking a step's snapshot once it had run to its end, even if that answer was withheld for a joint snapshot. An independent test of the fix got stale reads under a lock, and then 40001.

**Cost.** No round trip is added unless the snapshot has to move. A lock is held for one more round trip between nodes, or for one to the bucket when the reservation needs that.

An UPDATE without `RETURNING` keeps no other such writer waiting, and [needed a fix of its own](bug-a-blind-update-puts-no-ids-in-order.md).

The tests are in `sim/tests/locked_code/sequences.rs`.
