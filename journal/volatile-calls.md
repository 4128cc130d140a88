# How often a volatile call is evaluated

Kind: decision. Area: sql. Status: current.

## The problem

`INSERT INTO legs SELECT ... FROM (SELECT nextval('ids') id, ... FROM orders) t CROSS JOIN (VALUES ...) v` gave each leg of a
payment its own id. We had fenced such a subquery with `LIMIT -1 OFFSET 0`, which stops SQLite from merging it into its parent.
But SQLite then runs it as a coroutine, and restarts a coroutine each time that a join's inner loop begins.

That was one case of a class. SQLite copies expressions, moves them between loops and uses them as index keys, whatever they call.
We knew of a few such places, and found volatile calls there by searching our own SQL for a callback's name.

To size the class we wrote a grammar that puts `nextval`, `random` and `gen_random_uuid` in every position
(`generator/volatile.txt`). Which row gets which value is up to the plan, so it compares how many distinct values there are,
how rows share them, and how many were drawn.

```
cargo test -p bucketbound --test answers -- --nocapture volatile
```

| Of 3,200 statements | Differ from PostgreSQL 15 |
|---|---|
| Before (one alternative of the grammar has changed since) | 889 |
| After | 0. With `ROUNDS=250`, 0 of 25,000, and 200 are refused |

## The decision

Every bound expression and query carries its volatility, and `bind/volatile.rs` has one form for each position that leaves SQLite
no choice. Statements without a volatile call are planned as before. We reasoned about these alternatives, and built none:

| Alternative | Why not |
|---|---|
| Materialize every volatile subquery | `SELECT * FROM (SELECT nextval(...) FROM big) r LIMIT 1` would draw for all of `big`. So only joined ones are |
| Run uncorrelated subqueries before the statement, as WITH members that write are | `ON CONFLICT ... SET x = (SELECT nextval(...))` would draw without any conflict. So the value is kept when it is first needed |
| Turn off SQLite's coroutines and flattening | It would slow every query, and does nothing for conditions or for `RETURNING` |

## What we got wrong

- We took `ORDER BY 1` to evaluate an output once. It does, until the query is merged into a parent, even one that reads each column once.
  The grammar found that in its first run.
- We took PostgreSQL to have one answer. It may move a `LATERAL` subquery behind a later join, and then draws for each joined row.
  It orders conditions by cost, and calls an output beside a set-returning function once more than there are rows.
  The grammar leaves these three out. For `LATERAL` we draw once for each row on the left.

## What still differs

A sequence may have other gaps, since a joined subquery is made in full and no outer condition is pushed into it.
A `VALUES` of several rows draws in the order of the table's columns, where PostgreSQL follows the `INSERT`'s list.
In `SELECT nextval('s') a, nextval('s') b ... ORDER BY a`, PostgreSQL takes the two calls for one, and we draw twice.
