# A subquery charged accounts that its reader left out

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of the core, run by a model.

**How it showed.** `SELECT * FROM (SELECT id, debit(id) FROM accounts) s WHERE id = 2` showed one row, and debited every account. PostgreSQL debits one.

**Cause.** A volatile subquery is fenced, so that SQLite calls each function once for each row. The fence also kept out the conditions that PostgreSQL takes in.

**Fix.** `sql/src/bind/inlets.rs` takes them in, through views, nested subqueries, unions, the keys of groups and constants that a join hands on. They stop at a limit, a window, `EXCEPT` and a `WITH` member, as in PostgreSQL.
Only statements with such a subquery change. Refusing them was no cure, since a function is `VOLATILE` unless it says otherwise.
A first version also took `coalesce(s.id, 0) = 0` into the nullable side of an outer join, which made up rows. The comparison with PostgreSQL caught that.
It also spelt each column with its `COLLATE`, which in SQLite rises through casts and `CASE`. That lost rows, and showed a hidden one in an error. An independent test of the fix, run by a model, found both.

**What is left.** A `LATERAL` subquery that reads its left, a side of a `FULL JOIN` and a query with a window take in no condition. Nor does an output that itself compares values such as `numeric`, though PostgreSQL's planner may move some there.

**Test.** `answers/cases/inlets.sql`.
