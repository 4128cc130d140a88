# Names of the system's hid a user's own, and the other way round

Kind: bug. Area: sql. Status: fixed.

Found by independent tests of a3d88760, run by models.

| How it showed | Cause | Fix |
|---|---|---|
| A function that 0.1.0 had stored failed, or gave NULL, if a parameter was called `xmax`, `ctid` or `tableoid` | Its text is bound at each call, and the system columns that we added since came first | A parameter comes before a system column. PostgreSQL takes the column, which nobody means, so a new function with that clash is refused |
| A view that calls a user's `skeys` could not be written through | Its name alone made it `hstore`'s set-returning function | The catalog is asked first |
| With a table called `dbstat`, `pg_relation_size` added up that table's rows | SQLite prefers a stored table to its own | We name its own under `temp`, where a client has none. Renaming the client's would have changed the stored layout |

**Test.** `answers/cases/own_names.sql`.
