# A transaction that read a sequence and drew from it got 40001 at every try

Kind: bug. Area: sql. Status: fixed.

**How it showed.** With no other client, `SELECT last_value` and then an INSERT never committed. Nor did a redefinition under a savepoint, followed by
ROLLBACK TO and a draw. A read after a draw showed the old value.

**The cause.** A reservation commits behind its transaction's back. The first run's version did not show it, and the replay's showed it even to
earlier statements.

**The fix.** For a counter that the transaction has moved, a new statement is told where that stands, and a replay is told what the first run read
(`sequence/readings.rs`). A redefinition that was rolled back is replayed from the position that it first had. It adds fields to the peer format.

**The test.** The case "A transaction reads a sequence that it draws from", in `answers`.
