# An unknown setting was refused, and `ORDER BY ctid` chose another row

Kind: bug. Area: sql. Status: fixed.

Found by independent tests of a3d88760, run by models.

`current_setting('x', true)` gave 0A000 beside a table or another function, which kept River from enqueuing. Only the session had the list of PostgreSQL's settings, so the engine
could not tell one that we lack from one that nobody has. The list is now in `catalog`, and both ask it.

In a table with a primary key, `ORDER BY ctid` went by the key, so "the oldest row" was silently another. Every other use of that order was refused already. Now this is too.

**Test.** The last two cases of `answers/cases/own_names.sql`.
