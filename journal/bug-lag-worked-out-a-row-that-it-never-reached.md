# `lag` failed on a row that it never reached

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `lag(value::int) OVER (ORDER BY id)` gave 22P02 if the last row's value was no number. So did `lead`, `first_value`, `last_value` and `nth_value` for the rows that they pass over, and the default of `lag` on rows that do not need it.

**Cause.** SQLite works out a window function's arguments for every row before it sorts. PostgreSQL does so on the row that the function fetches.

**Fix.** If an argument computes from the row, the function is applied to its columns, aggregates and group keys, and the rest is worked out from those (`bind/reach.rs`). A part that has a subquery, or reads a whole row, is still fetched in one piece.
PostgreSQL calls a window function even in an arm of `CASE` that is not taken, so we work such a call out before the `CASE`, and miss none of its errors.

**Cost.** One more window function for each column in such an argument, over the same sort.

**What is left** is what PostgreSQL's manual leaves open: which rows a condition or an output is tried on depends on the plan. docs/sql.md says so.

**Tests.** `lag_and_its_kin_work_out_no_row_that_they_never_reach`, and "A window function works its argument out only on the rows that it reaches" in `answers/cases/constants.sql`.
