# Results were described wrongly, and the catalogs gave small wrong answers

Kind: bug. Area: sql. Status: fixed.

All the tests are in `crates/bucketbound/tests/answers/cases/results.sql`, where PostgreSQL supplies the answers.

**`(SELECT * FROM vat)` was called `?column?`.** Names came from the syntax alone, and a star needs the catalog. The name reaches data, as a key in JSON or a column of a new table.
The binder now binds such a subquery once more, first, for its name. Naming it afterwards would be cheaper, but GROUP BY needs the name before the outputs are bound.
`(TABLE vat)` and `(x).a.b` had the same fault.

**No result column named its table,** so JDBC's metadata and updatable result sets failed. A field now carries its source through subqueries, WITH, joins and RETURNING.
The comparison with PostgreSQL had left those two fields of RowDescription out. It now has them for every written and generated statement, which found one more case, in grouping sets.
A replay's digest leaves the source out, since a table that the transaction creates may get another id. A client of `postgres` is shown the moved oid, and its session
remembers the last four databases that it was shown, so that the driver's next catalog query finds its way. The session's list of 64 would have cost a search for every request.

**Twelve small answers differed.** Each was mended with its kin:

| Found | Also mended |
|---|---|
| No system columns in `pg_attribute` | For sequences and materialized views |
| `pg_tables` lacked the system's tables | `pg_views`, `pg_stat_all_tables`, and the standard's `tables` and `views` |
| `pg_function_is_visible(7)` was true | Ten more functions of that family, from a record of PostgreSQL's oids |
| `format_type` made up a precision | Every type with every modifier |
| An encoding had no name | All 42 |
| A cast `int2vector` lost its lower bound | In binary too |
| `'pg_nowhere'::regclass` failed only if a row needed it | Qualified and quoted names, `regtype` and `regnamespace` |
| A misspelt `enable_` setting was taken | Every family of tuning settings, and a value that is no boolean |
| Equal outputs were ambiguous in ORDER BY | In GROUP BY and DISTINCT ON |
| `pg_settings` listed an application's setting; an aggregate was taken in a window's FILTER; a recursive query changed a literal's type | |
