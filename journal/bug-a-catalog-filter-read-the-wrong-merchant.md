# A catalog query for one merchant quietly read another's, and found nothing

**How it showed.** From `postgres`, `table_schema LIKE 'mill'`, `nspname = ANY($1)`, `table_schema::text = 'mill'` and `sequence_schema = 'mill'` gave no rows,
and so did `\dt m*.*`. A tool would conclude that the merchant lacks the table.

**Cause.** Only four columns, and only `=` and `IN` with bare operands, chose the database. Any other query read the one that the search path leads to.

**Fix.** `scan/filter.rs` reads every comparison of a schema's column: through casts, in arrays, and as a pattern. One that names a database reads it. A pattern
or an expression that may stand for several is refused, unless a database is called just that. Negations, rows and subqueries still choose nothing, so they read
the path's database: `known_bug_a_schema_that_a_subquery_names_is_not_found`. Refusing all that is not understood would refuse `\dt`.

**Test.** `a_filter_on_a_schema_reads_its_database_or_is_refused`.
