# A queue with one NULL priority looked empty

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

**How it showed.** With an index on `(priority, run_at)` and over 4,096 rows, `WHERE priority < 3 ORDER BY priority, run_at LIMIT 3` gave no rows and no error if one row had no priority.

**Cause.** For such a page `bind/walked.rs` lists the values of the first key, by stepping through the index from its least value. It does so only if that key cannot be NULL.
But `bind/select.rs` says that of any key which the `WHERE` compares, and that is true only of the query's rows. The list began with the table's NULL, and ended there.

**Fix.** The list begins with the least value that is not NULL. It costs nothing.

**Test.** `pages_of_large_tables_with_nulls_have_the_same_rows` in `answers/rewrites.rs` compares generated pages, joins and subqueries with PostgreSQL. Its tables are plain, heaps, partitioned, keyless and under row security,
with NULLs in every key. The older test had no table large enough for `ANALYZE` to note a column of few values, so it never met this rewrite.
