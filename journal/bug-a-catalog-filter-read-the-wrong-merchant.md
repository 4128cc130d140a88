# A catalog query for one merchant quietly read another's, and found nothing

Kind: bug. Area: sql. Status: fixed.

**How it showed.** From `postgres`, `table_schema LIKE 'mill'`, `nspname = ANY($1)`, `table_schema::text = 'mill'` and `sequence_schema = 'mill'` gave no rows,
and so did `\dt m*.*`. A tool would conclude that the merchant lacks the table.

**Cause.** Only four columns, and only `=` and `IN` with bare operands, chose the database. Any other query read the one that the search path leads to.

**Fix.** `scan/filter.rs` reads every comparison of a schema's column: through casts, in arrays, and as a pattern. One that names a database reads it. A pattern
or an expression that may stand for several is refused, unless a database is called just that.

Negations, rows and subqueries went on reading the path's database, so `schemaname IN (SELECT 'mill')` and `schemaname <> 'shop'` found nothing. Now every use of a schema's column
is accounted for. One that is compared with a subquery, or negated with any name but the system's, is refused unless another condition confines the query to one database and there is no
`OR` or `UNION`. So is one that a condition puts into a function or a row. One that a subquery renames is refused if it may then be tested, unless the query is confined.
The session cannot see inside a view or a function, so the owner refuses one that reads the catalogs if it tests a schema's name, or if the statement has a string or another database's oid.
`\dt` leaves out only the system's schemas, and still lists one database.
At first that also refused what tools send to list tables, which had worked: `NOT IN ('pg_catalog', 'topology')`, `has_schema_privilege(nspname, 'USAGE')`, `left(nspname, 3) <> 'pg_'` and
`NOT starts_with(nspname, 'pg_')`. Leaving out a name that no database has says no more than leaving out the system's, so these list one database again.
And `~ '^(pg_temp|mill)$'` found nothing of `mill`, since a pattern was judged by its first alternative. It is refused.

**Tests.** `a_filter_on_a_schema_reads_its_database_or_is_refused`, `a_condition_that_may_admit_other_schemas_is_refused` and `a_view_of_the_catalogs_is_not_searched_for_another_merchant`.
