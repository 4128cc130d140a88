# A second reading of the fixes for `BETWEEN`, ordered aggregates and numbers that name a merchant

Kind: check. Area: testing. Status: done.

We read [these three fixes](bug-three-slips-in-the-fixes-for-answers.md), and tried to break each.

| Fix | What we tried, beside PostgreSQL 15 | Result |
|---|---|---|
| Each bound of `BETWEEN` is folded | Some 35 forms of `BETWEEN` and `IN`, with NULLs, rows, domains, subqueries and failing bounds, each in five places | It held for plain values. Rows let a write go ahead, and an operand that is a subquery's constant column got 0A000. [Both are fixed](bug-a-comparison-of-rows-guarded-a-constant.md) |
| `lag` takes an ordered aggregate whole | 13 aggregates in nine window calls, in a query and in a write | Each got PostgreSQL's answer or was refused |
| No number names another merchant | 37 catalog queries from `postgres` | It broke. See below |

## Two more ways to find nothing, quietly

**How it showed.** `length(nspname) > 5` was refused. But once a subquery had renamed the column, `length(s) > 5` read only the path's database, and so did `6 = length(s)`, `length(s) = (6)` and `length(s) BETWEEN 6 AND 6`,
though `length(s) = 6` was refused. So did `WHERE pg_namespace::text LIKE '%mill%'`. The documents said that a condition on a schema that may admit others is refused.

**Cause.** The fix went by how the number was compared, of which there is no end. And a whole row was not seen to hold a schema's name.

**Fix.** A query that loses sight of a schema's name is refused if a condition or a subquery measures a text, as `length` and `ascii` do. A condition or a subquery that makes a value of a whole row loses sight of the name.
An attack on a first version, which knew only the catalogs' own rows in a condition, got three queries past it, such as `FROM (SELECT * FROM pg_tables) l WHERE l::text LIKE '%mill%'`. They are in the test.
Tables can still be picked by size.

**Cost.** Such queries get 0A000 unless they also name their schema or follow the path. One line of the test had required that `length(s) >= 2` be answered. It now asks that of `pg_table_size(s) >= 0`.

**What is left is by design.** A query that has nothing to single out another database with, such as `s > tablename` or `ORDER BY length(nspname)`, reads the path's database, as one with no condition does. docs/clients.md says so.

**Test.** `a_schemas_name_may_be_joined_or_handed_on_if_nothing_could_name_another`.
