# A primary key had no size, and an unbuilt index was called valid

Kind: bug. Area: sql. Status: fixed.

Found by independent tests of db2d051f, run by models.

## Sizes

`pg_indexes_size('dbstat') > 0` was false after a table had been renamed to `dbstat`. The report blamed the name, since SQLite has a table of that name which the size functions read.

That guess was wrong. The same query was false under any name, and true under `dbstat` once the table had a second index. A table that lies in the order of its primary key has no tree for that key, so the key's size was 0.
We also renamed a table to each of 23 names that SQLite or our own SQL uses, from `pragma_page_count` and `sqlite_schema` to `excluded`, and ran sizes, set-returning functions, `ANALYZE` and `ALTER TABLE` beside it. All answers were right.

Now the interior pages of such a table count for its key, and the rest for its rows. A root that is a leaf counts for both, since neither is empty in PostgreSQL. The total is still their sum, and still walks each tree once.

## Indexes that are only recorded

`import --check` said nothing of an index `USING gin`, and `pg_index` called it valid. An operator would learn that it is not built from a slow query.

| Option | Result |
|---|---|
| Refuse the import | Most schemas with `jsonb` have one, and their answers are right without it |
| `indisvalid` is always false | `pg_dump` leaves invalid indexes out, so a dump would lose the definition |
| **It is false, except as `pg_dump` asks: read-only, with an empty search path** | Chosen. Publications of the fleet already use that test |

The import has a note for each such index. An exclusion constraint stays valid, since it is kept.

**Tests.** `answers/cases/own_names.sql`, `an_index_that_is_not_built_is_noted_and_shown_as_invalid`, and `a_dump_of_ours_restores_into_postgres`, whose schema has two such indexes.
