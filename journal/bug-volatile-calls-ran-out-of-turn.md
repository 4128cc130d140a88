# Invoices were numbered 1, 1, 1

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

**How it showed.** `WITH due AS (SELECT next_number(), ...) INSERT INTO invoices SELECT * FROM due` gave every invoice one number. So did `DISTINCT ON`, a function in `GROUP BY`, and a loop in a database that had no PL/pgSQL.
`id IN (SELECT collect(id) ... LIMIT 2 OFFSET 0)` charged every row. `currval` and `clock_timestamp()` came before a sort. Of 288 generated statements, 39 stored other rows than PostgreSQL's, with no error.

**Cause.** A plan's calls were taken to be PostgreSQL's unless one of a few guards said otherwise. Each way of moving a call that had no guard was a wrong answer.

## The fix

**The plan says what it can promise of each function** (`bind/turns.rs`). A call begins in turn with its own query, and whatever reads that query must say how it does. If no reader has, the call is trusted with nothing.
Calls that we make ahead of PostgreSQL go into a *strand* of their own. Those that a `LIMIT` may then cut short are sure only for the first row.

**The runner has two rules** (`stored/turns.rs`). A call that is not sure may change nothing. And no strand may change a table, a setting or a `currval` that another uses, where the statement's own writes are strand 0. A first call is exempt, which leaves `WITH n AS (SELECT next_number()) ...` alone.

**The usual forms are now in turn, and so are answered:**

| Form | Change |
|---|---|
| A `WITH` query with one reader that is not joined | It gives its rows one by one, and a write beside it no longer keeps its changes until the end |
| `DISTINCT ON` with `ORDER BY` | Volatile outputs are worked out for the rows that are left |
| A function in `GROUP BY` | Only that function is taken for `STABLE`. Before, all were |
| `currval` and `clock_timestamp()` beside `ORDER BY` | Every volatile output waits for the sort, which still keeps only the rows within a `LIMIT` |
| `OFFSET` in an `IN` | SQLite copied the subquery, took the copy for a second reader, and made all rows. It is now `NOT MATERIALIZED` |
| A loop where every function is one query | It is watched like any other |

## What the generated test found besides

- An `UPDATE` in a function did not count as a read of its table, so two calls of a counter exchanged their values.
- In `INSERT ... SELECT`, a `BEFORE` trigger saw the last row's `currval`, and the setting that a call had made for the last row.
- A loop's body saw a setting that its query had made for a later row.
- `SELECT DISTINCT f(id) ... LIMIT 1` stopped after one call. PostgreSQL makes all.
- A function that writes was never called in a scalar subquery that nothing read.
- A reader's condition such as `lower(name) = 'x'` came after the function in its subquery's `WHERE`, which so ran for too many rows.
- `MERGE` dropped the order of its source, and so did a query with an `EXISTS` beside a volatile subquery.
- SQLite applied a subquery's `LIMIT` after its reader's `ORDER BY`, if the subquery had none of its own. That needs no function at all.

## What a second independent test found

- A function that was taken for `STABLE` beneath `ROLLUP` was never called if nothing read its column. Such an output is now always worked out, so a write is refused.
- A set in the select list is made before the sort, and PostgreSQL makes it after. Its calls now run ahead, so one that writes is refused under a `LIMIT`. Your own set-returning function is refused beside a sorted `DISTINCT ON`, as a built-in one is.
- PostgreSQL does not look into a subquery for calls that should wait for the sort, and now we do not either.
- Our first fix refused `currval` beside `ROLLUP`, and a function that only reads beside `unnest` or before `IN`. Those are answered again.

## What we tried, and what we left

We first meant to give the whole plan one class, as before. Then one joined call of a function that only computes would have had every other call refused, so the class is each function's.

PostgreSQL calls an output once more than there are rows, beside a bare set-returning function. We refuse a function that writes there, whether the set is a built-in's or [one of your own](bug-a-call-beside-an-own-set-was-made-too-seldom.md).

The watch on loops stays, as do those for `BEFORE` triggers (`stored/lead.rs`) and for the parts of a `WITH` that writes. They cover triggers, which no plan lists.

Extra or missing calls of `nextval` still only leave gaps. A joined subquery still makes each of its rows once, though PostgreSQL's plan may skip it if the other side is empty.

**Cost.** Some statements that ran now get 0A000, such as an `UPDATE ... FROM` whose subquery calls an unmarked function that reads the table being changed. PostgreSQL's answer to most of those depends on its plan. The rule goes by whole tables, so it also refuses where a function reads one column and the statement changes another. That can be a policy's function, beneath an `ORDER BY` of an indexed column. Declaring the function `STABLE` lets them run.
A plan whose calls are all in turn has nothing to check as it runs.

**Test.** `answers/turns.rs` crosses places, kinds of call and readers, with and without PL/pgSQL, and puts places in places by seed. It compares the stored rows and a log of the calls with PostgreSQL's. A function that only computes may never be refused, nor may a plain `INSERT` from a usual place. `cases/turns.sql` has the forms above.
