# The change feed sent an upsert's rows twice

Kind: bug. Area: sql. Status: fixed.

**How it showed.** A replica that applied the feed strictly was sent an INSERT for a key that it had. It needed no fault:
`WITH d AS (DELETE FROM a RETURNING *) INSERT INTO b SELECT * FROM d ON CONFLICT DO NOTHING` sent each row of `b` twice. The tables themselves were right.

**The cause.** An upsert beside another write in one statement is tried first, and undone by a savepoint of SQLite's. That did not undo the rows that had been noted for the feed.

**The fix.** They are put back too. The engine undoes writes within a run in one other place, for stored code, and that already did so.
`published.sql` has such a statement, and is compared with PostgreSQL. The build before the fix gave each of its two changes twice.
