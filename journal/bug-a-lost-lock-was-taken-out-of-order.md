# A lost lock was taken again out of order

Kind: bug. Area: committing. Status: fixed.

An independent test of 302133f3, run by a model, had transactions lock rows of two databases in one order. After nodes were killed, four got 40P01. Nothing wrong was stored.

**Cause.** We traced this by reading and in the simulator, not from that run's record. The whole payments beside them cannot be in such a cycle, since no wait names a pass as its blocker.
But a transaction can lose its first row with that row's owner, and not notice: its next database takes it to a joint snapshot, and that replay takes no locks.
A second then locks the first row, and waits for the next. When the first updates the row that it believes to hold, they wait for each other. PostgreSQL has no such cycle.
[An earlier fix](bug-a-deadlock-without-a-visible-cycle.md) covered this only at COMMIT.

**Fix.** An owner notes that a transaction has locked there before, and yet holds nothing. In any cycle its waits there are the ones to fail, with 40001.

The test is `a_statement_that_waits_for_a_lost_row_gives_way`.
