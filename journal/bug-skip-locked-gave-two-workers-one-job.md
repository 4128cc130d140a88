# SKIP LOCKED gave two workers the same job

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** Two open transactions ran `SELECT ... LIMIT 1 FOR UPDATE SKIP LOCKED` and got the same row. NOWAIT never failed.
The later COMMIT got 40001, but by then both workers had charged the card.

**Cause.** Locking clauses were ignored, on the grounds that COMMIT compares every answer. That keeps the database right, but not what a client does before COMMIT.

**Fix.** At first the engine refused either option in a transaction that stays open. That missed CREATE TABLE AS, whose query is planned apart.
[Real locks](row-locks.md) have replaced the refusal, and are taken wherever the query runs.

**Test.** `sim/tests/row_locks.rs`.
