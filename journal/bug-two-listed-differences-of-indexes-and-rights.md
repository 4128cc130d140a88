# An index was made twice, and closed catalogs were shown as open

Kind: bug. Area: sql. Status: fixed.

Both were [listed as differences](reading-the-regression-scripts.md). An independent reading of a3d88760, by a model, called them wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| After `CREATE INDEX ON ONLY` a middle level, an index on the top made a second there, and `ATTACH` then failed | No incomplete index was ever adopted | A new index adopts it, and is incomplete until that is. A unique one still makes its own, so that it holds at once |
| `has_table_privilege` said that anyone may read `pg_authid` | All catalogs were taken to be open | It knows those that PostgreSQL closes |

**Tests.** The last cases of `partition_trees.sql` and `rights.sql`, in `answers/cases/`. Nine lines have left `known_differences.txt`.
