# A table is redefined under its session's cursor

Kind: bug. Area: sessions. Status: open.

An independent test, run by a model, found that TRUNCATE, DROP TABLE and ALTER TABLE succeed while their session has an open cursor on the table. PostgreSQL gives 55006.

We saw no wrong rows follow. After each of the three, a cursor of 3 MB still ended with the row that was last at DECLARE, in the same place.

**Cause.** The session keeps the cursors, and does not know which tables they read. The owner resolves the names, and does not know which cursors are open.

No fix has been tried, since one would have to tell the other, which changes the messages between nodes.

The test is `known_bug_a_table_is_redefined_under_its_sessions_cursor`.
