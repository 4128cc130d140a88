# Our own dumps did not restore

A restored database lacked a partial index with `IN`, an index on a function, or a view or table whose function reads a table.

A dump spells `IN` as `= ANY (ARRAY[...])`, which became a subquery that SQLite does not take in an index: a constant array is now a list.
The reader of index keys stopped at the dot of a qualified function. And a function's query was bound whenever a definition named it, though
a dump has an empty search path and makes tables later. PostgreSQL reads the query only at a call, so an error in its names is now put off
until then. That also lets a `DELETE` run after a check's function has lost its table.

"a function's query is read only when it is called" and "indexes as a dump spells them" in `answers/cases/meanings.sql` show it.
