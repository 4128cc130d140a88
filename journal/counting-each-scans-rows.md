# EXPLAIN ANALYZE counts each step's rows with a function

Kind: decision. Area: sql. Status: current.

**The problem.** It gave only the statement's own count, so nothing showed that ten rows had been picked from a million.

| Option | |
|---|---|
| Build SQLite with `SQLITE_ENABLE_STMT_SCANSTATUS` | It counts loops and sorts too. But it tests a flag at each opcode, even when it is off. Under cachegrind, SQLite alone at `-O2` took 3.8% more instructions for a lookup of five rows, 1.8% for an update by key, and 6.9% for a scan |
| **Wrap each source in a subquery that calls us for each row** | Other statements test one flag. It counts only in total |

A wrapping is kept only if the plan stays the same, so the plan that is shown is the one that runs. A scan goes without a count if it would not: the right side of a LEFT JOIN under DISTINCT is one.
So does any scan behind a policy or a `security_barrier` view, whose count would tell of hidden rows. An UPDATE or DELETE that SQLite would make by itself runs in the general way, and so may be slower than without EXPLAIN.

The call must name a column, or SQLite makes it in the outermost loop. It replaces a column that equals a constant by that constant, so a lookup by key names the row's other columns too.
We first passed `id IS NULL`, which SQLite folds away for a NOT NULL column, and the inner side of a join was counted once for each outer row.

## Joins, sorts, aggregates and limits

SQLite lists no join, aggregate or limit, so these lines are ours, and are there only if they have a count.

| Step | Counted by |
|---|---|
| A join, and what a sort is given | A further loop of one row, which `CROSS JOIN` keeps innermost. Its line in SQLite's plan says where ours goes, and it is kept only if no scan follows it |
| Groups | A last condition of `HAVING` |
| A limit, an aggregate of all rows, `DISTINCT` | A query that reads the result. A `HAVING` would have stopped SQLite from looking at an index's end for `max` |

We first meant to count a join in a last condition of `WHERE`. But SQLite tests conditions in three passes, and adds those of `ON` and of a reader after ours, so that count could have been too high.
A sort shows the rows that it was given, where PostgreSQL shows those that it gave. A window's sorts have no count, nor has the limit of a subquery that SQLite merges into its reader.
