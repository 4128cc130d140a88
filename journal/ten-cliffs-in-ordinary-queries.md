# Ten cliffs in ordinary queries

Kind: decision. Area: speed. Status: current.

Independent tests, run by models, found everyday shapes that took hundreds of times as long as in PostgreSQL. In each, SQLite has a good plan and does not find it. So the binder says the same thing in a further way, and no answer changes.

| Shape | Why SQLite missed it | What it is told now | Not chosen |
|---|---|---|---|
| A join to a computed column | It builds no index for a comparison whose affinity the column lacks | `key = +other`, beside the first spelling | A cast on each output, which would hide indexes on expressions |
| A join to `unnest` or a series | It takes a list to have 25 rows, and scans for each | The list is indexed. Under a left join, the rows that it names are copied. Rows that are asked for twice are kept, and not made again | |
| `ids[i]` and appending, in PL/pgSQL | Each use copied the variable, and a query parsed it too | The element or the length is the plan's argument, and `a := a \|\| x` adds in place | Shared arrays in `Value`, which every function would have had to learn |
| A date beside another row's time | Only fixed values gave bounds | Bounds for a range, if an index has the column | Bounds for `=`, which would cost such a join its temporary index |
| `$1 IS NULL OR id = $1`, and the same by `coalesce` or `CASE` | One plan served all values | The plan is pinned to whether the argument or variable is NULL | |
| Partitions | It merges their orders only on outputs, and copies them all under an aggregate or a left join | Hidden outputs; `max` as the first row of an order; the keys of a partner that an index finds | |
| `= ANY` on a grouped view | We guessed that it never takes a subquery in. It does, but leaves it in `HAVING` | A mark in the view's `WHERE` | Reusing the marks for volatile subqueries, which would have changed every grouped plan |
| `ORDER BY priority, run_at` | It puts NULL last only in the first key that it does not look up | That `WHERE` rules NULL out, or else a list of the first key's few values | A flag for NULL in each index, which is a new format |
| A page under a policy | The order stayed outside the barrier | The same order inside it | |
| An implied predicate | It compares only spellings | Each part of the predicate that all the column's possible values pass | A prover for ranges, which needs a plan for each literal |

**What went wrong.** The first try took "rules NULL out" from the code for outer joins, where two columns of one table are NULL together. `run_at > 3 OR sent` then sorted NULL first. The comparison with PostgreSQL caught it.

**Costs.** Stored code keeps one plan for each statement, so a function whose optional argument comes and goes is planned again at each change. Steps are a coarse measure after a sort: each of SQLite's instructions then counts as tens of steps.

**What it meets.** Only comparisons of bare columns go into a grouped view, and none into one that is a `security_barrier`. An implied predicate never calls back, so it cannot fail on a hidden row. Nothing is stored or sent anew.

## A generator of such shapes

`answers/work.rs` puts filters, joins, annotations and endings together, and gives each statement a budget of steps from the rows that PostgreSQL's plan handles. The budget was coarse: it found a scan in place of a lookup, and a quadratic join, but not a factor of ten. No answer differed. Of its first 500 statements, 15 were over, in four kinds:

| Kind | Now |
|---|---|
| `EXISTS` over a join in which an index finds a few rows | Those rows' keys become a condition on the outer table, as they already did for one table |
| A left join to a summary, ordered, grouped or made distinct by the outer key and more. It took 6 s for 15,000 rows | SQLite takes any summary to have 100 rows, and scanned it for each row to spare a sort. It is now joined to two rows that SQLite takes for 625. Hiding the key with `+` did nothing, since the scan still spared a part of the sort. |
| A summary that is joined to a few rows | Their keys go into it, if `=` or `IN` finds them |
| A left join that nothing reads, which PostgreSQL removes | It is dropped |

[A later entry](more-cliffs-in-what-orms-send.md) has a finer budget, more shapes, and what is left.

**Tests.** `sql/tests/engine/cliffs.rs` counts steps, and `answers/cases/shortcuts.sql` compares answers, with NULLs and outer joins.
