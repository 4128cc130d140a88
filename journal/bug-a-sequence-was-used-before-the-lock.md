# A sequence was drawn from or set before the lock was held

Kind: bug. Area: committing. Status: fixed.

An independent test of transactions, run by a model, found both with no fault.

- Inside BEGIN, a function locked an account and inserted an entry. It drew its id before it waited, so the entry with the highest id had an old balance.
- `LOCK TABLE t; SELECT setval(s, max(id)) FROM t` set the sequence by the rows from before the lock, and even if `NOWAIT` failed. Two invoices got one number.

**Cause.** A step took its locks once it had run to its end. But it stopped earlier when it needed a sequence, and kept what it was then granted.

**Fix.** Such a run lists the locks that it had come to. Its owner takes them, moves it to a newer snapshot if need be, and holds them while the values are reserved.
One reservation still serves many calls. The locks between them are taken first if they are free, and the reservation ends at one that is not. They are never waited for, since their keys may be made-up values.

**Cost.** No round trip is added unless the snapshot has to move. A lock is held for one more round trip between nodes, or for one to the bucket when the reservation needs that.

An UPDATE without `RETURNING` keeps no other such writer waiting, so it puts no ids in order.

The tests are in `sim/tests/locked_code/sequences.rs`.
