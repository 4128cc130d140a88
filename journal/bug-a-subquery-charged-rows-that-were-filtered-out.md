# A subquery charged accounts that its reader left out

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of the core, run by a model.

**How it showed.** `SELECT * FROM (SELECT id, debit(id) FROM accounts) s WHERE id = 2` showed one row, and debited every account. PostgreSQL debits one.

**Cause.** A volatile subquery is fenced, so that SQLite calls each function once for each row. The fence also kept out the conditions that PostgreSQL takes in.

**Fix.** `sql/src/bind/inlets.rs` takes them in, through views, nested subqueries, unions, the keys of groups and constants that a join hands on. They stop at a limit, a window, `EXCEPT` and a `WITH` member, as in PostgreSQL.
Only statements with such a subquery change. Refusing them was no cure, since a function is `VOLATILE` unless it says otherwise.
A first version also took `coalesce(s.id, 0) = 0` into the nullable side of an outer join, which made up rows. The comparison with PostgreSQL caught that.
It also spelt each column with its `COLLATE`, which in SQLite rises through casts and `CASE`. That lost rows, and showed a hidden one in an error. An independent test of the fix, run by a model, found both.

**The rest of its kind.** That fix missed `LATERAL`, `FULL JOIN`, windows and outputs with a collation. Two more independent tests, run by models, added `HAVING`, `MERGE`, `ARRAY(SELECT ...)`, inequalities over an outer join, and what the arms of an `OR` share.
So `bind/holding.rs` now goes down the tree of joins as PostgreSQL does: a condition that rejects NULLs turns an outer join into an inner one, and equalities hand constants on. A collation is hidden in a scalar subquery.

Two forms are refused, and only once the function writes. PostgreSQL stops a ranking one row after `n <= 2` has failed, having called the function for that row too. And it merges a subquery's outer join with its reader's conditions, though we have written its SQL by then.

**What failed.** Comparing every charge with PostgreSQL's gave 127 differences in 1,200 steps, many of them because a merge join stops when one side ends. The test now forces a sort, and counts charges only if the query has rows.

**Tests.** `answers/cases/inlets.sql`, and `a_subquery_has_effects_for_the_same_rows_as_in_postgres`, which crosses joins, subqueries and conditions from a seed.
