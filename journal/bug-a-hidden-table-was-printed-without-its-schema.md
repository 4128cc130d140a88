# A hidden table was printed without its schema

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of [the catalogs along a path](bug-a-shared-table-was-not-visible.md), run by a model. With `search_path = m1, ref` and a table `twice` in both, `format('TRUNCATE %s', oid::regclass)` over `ref` gave `TRUNCATE twice`, which emptied m1's. Three other forms gave wrong rows.

| Cause | Fix |
|---|---|
| A database heard of the earlier entries' names only if the query tested visibility | A read that names a later entry also gets them if it may print a name |
| A query went whole to the one database that could pass its test, with a subquery that meant the first | 0A000, if a SELECT with no test looks for a name or at `current_schema` |
| Rows were merged though the test was under NOT or in an outer join, where one database's failure proves nothing | 0A000, if several databases may have the name |

**Test.** "The catalogs show what the whole search path finds" in `answers/cases/across.sql`.

**Cost.** One more read of each earlier entry, for a read that names a later one and has `regclass`, `pg_get_...` or their like. It needs format 15. A test under OR, over several databases, is now refused too.
