# SKIP LOCKED gave two workers the same job

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** Two open transactions ran `SELECT ... LIMIT 1 FOR UPDATE SKIP LOCKED` and got the same row. NOWAIT never failed.
The later COMMIT got 40001, but by then both workers had charged the card.

**Cause.** Locking clauses were ignored, on the grounds that COMMIT compares every answer. That keeps the database right, but not what a client does before COMMIT.

**Fix.** The plan notes either option, also from a view or a function, and the engine refuses it in a transaction that stays open.
NOWAIT is also refused in one that only reads, whose only purpose is to ask whether the row is locked. A claim in one statement works as before.

**Test.** `sim/tests/row_locks.rs`.
