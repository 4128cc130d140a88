# Our own dumps did not restore

Kind: bug. Area: sql. Status: fixed.

A restored database lacked a partial index with `IN`, an index on a function, or a view or table whose function reads a table.

A dump spells `IN` as `= ANY (ARRAY[...])`, which became a subquery that SQLite does not take in an index: a constant array is now a list.
The reader of index keys stopped at the dot of a qualified function. And a function's query was bound whenever a definition named it, though
a dump has an empty search path and makes tables later. PostgreSQL reads the query only at a call, so an error in its names is now put off
until then. That also lets a `DELETE` run after a check's function has lost its table.

"a function's query is read only when it is called" and "indexes as a dump spells them" in `answers/cases/meanings.sql` show it.

PostgreSQL's regression scripts showed two more, in the text of views. `= ANY ((SELECT array_agg(...))::int[])` lost its cast, which changes no value but tells an
array from a subquery's rows. And a table that had gained a column with the name of an outer `USING` made that name ambiguous: as in PostgreSQL, the table is now
given a list of names in which the new column has another. "A view's definition reads back as what it was" in `answers/cases/regression.sql` shows both.

`pg_dump -t`, `-T` and `--exclude-table-data` failed outright. They look for tables with `OPERATOR(pg_catalog.=) ANY (...)`, a form that the parser lacks and that is now
read for it. `pg_dump_picks_tables_by_pattern` shows it.
