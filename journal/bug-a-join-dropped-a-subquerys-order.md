# A join dropped a sorted subquery's order

Kind: bug. Area: sql. Status: fixed.

`WITH found AS (SELECT ... ORDER BY cents DESC), total AS (SELECT count(*) FROM found) SELECT * FROM found, total LIMIT 2` gave other rows
than PostgreSQL does, and `INSERT ... SELECT FROM sorted, run` numbered invoices in another order. SQL promises no order there, but programs rely on it.

## Cause

There were three.

1. SQLite deletes the ORDER BY of a subquery that is joined, unless it has a LIMIT. A set-returning function in the select list is a join too.
2. It may make the subquery an inner loop.
3. In an inner loop it builds a covering index, which sorts the rows of one key by their other columns.

## Options

| Option | Why not |
|---|---|
| Add `LIMIT -1` to the subquery | It cures only the first cause. It also stops SQLite from pushing conditions in, so a lookup through a sorted view would sort the whole table |
| Turn SQLite's `OmitOrderBy` off | It is set for the connection, so `SELECT * FROM sorted_view ORDER BY id LIMIT 10` would sort everything |
| Number the rows, and sort the outer query by that | Aggregates, `row_number() OVER ()` and `nextval` see the rows before that sort |
| **Force the order of the loops** | Chosen |

These were judged from SQLite's source, and only the last was built. `bind/sorted.rs` wraps the entry in a fenced query that holds its own plain conditions, and those
that a join's equality implies, so an index still serves it. It then moves the entry to the front with CROSS JOIN, and leaves a table of one row in its place. An entry
that cannot move, such as the right side of a LEFT JOIN, gets a row number as its first column, which SQLite's index then sorts by.
Nothing changes if the outer query has its own ORDER BY, and neither aggregates nor has a window.

## A wrong guess

We expected PostgreSQL to keep the order in every case that we wrote. With `ON c.id + 0 = d.customer` it hashes the sorted side, and loses it. We keep it there too.

The test is "a sorted subquery keeps its order in a join" in `crates/bucketbound/tests/answers/cases/results.sql`.
