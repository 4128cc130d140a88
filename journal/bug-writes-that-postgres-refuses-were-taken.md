# Some writes that PostgreSQL refuses were taken

Kind: bug. Area: sql. Status: fixed.

Each has a case in `answers/cases/regression.sql`. They were found by [reading the regression scripts](reading-the-regression-scripts.md), and by
[stricter comparisons](bug-the-comparisons-passed-differences.md).

| How it showed | Cause | Now |
|---|---|---|
| `COPY ... FREEZE` filled any table | The option was read and dropped | Refused, unless a `TRUNCATE` or `CREATE` since the last savepoint has the table's name among its words. That is how pgbench uses it |
| Columns of `"C"` and `"POSIX"` were compared, sorted and united, also into a new table | All columns' collations counted as one | Refused, as two written collations were. A view or check that already mixes them is refused too, until one side says `COLLATE "C"` |
| `MERGE` wrote although an arm that no row took had a constant that fails, such as text too long for its column | Its arms' constants were not listed | PostgreSQL's error |
| So did `SET n = (SELECT 1 / 0 FROM empty)`, and the same in `VALUES` | No subquery's were | PostgreSQL's error, if the subquery is the whole of the value |
| `FOR UPDATE` read a materialized view | It is a table inside | Refused, unless the clause names the tables to lock |

A failing constant in any other subquery [has since been dealt with](bug-a-failing-constant-did-not-stop-a-write.md).
