# A table is redefined under its session's cursor

Kind: bug. Area: sessions. Status: fixed.

An independent test, run by a model, found that TRUNCATE, DROP TABLE and ALTER TABLE succeed while their session has an open cursor on the table. PostgreSQL gives 55006.

We saw no wrong rows follow. After each of the three, a cursor of 3 MB still ended with the row that was last at DECLARE, in the same place.

**Cause.** The session keeps the cursors, and does not know which tables they read. The owner resolves the names, and does not know which cursors are open.

**Fix.** From format 14, a cursor's answer lists its tables, and later statements bring them back in their [view of the session](typed-facts-between-a-session-and-an-owner.md).
The check sits beside the one for pending trigger events, as it does in PostgreSQL. It also covers named portals, and the cursors and `FOR` loops of stored code.

**What still differs.** We count every table that the plan names. PostgreSQL leaves out partitions that it has pruned, and the tables of a function that it has not inlined, so there we refuse and it does not.

**Tests.** `a_table_is_not_redefined_under_its_sessions_cursor`, `a_named_portal_keeps_its_table_as_in_postgres` and `answers/cases/effects.sql`.
