# A comparison of rows guarded a failing constant, and a column of a `WITH` did not

Kind: bug. Area: sql. Status: open.

**How it showed.** `UPDATE bills SET id = CASE WHEN (0, 1) > (0, 1) THEN 1 / 0 ELSE 2 END` went ahead, where PostgreSQL fails. The other way round,
`WITH p AS (SELECT 0 AS d) UPDATE ... CASE WHEN d <> 0 THEN 1 / 0 END` got 0A000, where PostgreSQL goes ahead. We crossed some 230 guards with five places, and 26 kinds of `WITH` with three,
and compared each with PostgreSQL 15. Of the first 1,320 statements, 56 were writes that went ahead only here, and 88 failed only here.

**Cause.** [Folding](bug-a-failing-constant-did-not-stop-a-write.md) took for a constant whatever an operator computes from constants, and little else. PostgreSQL draws the line elsewhere, on both sides.

| | What | Now |
|---|---|---|
| No constant for PostgreSQL | The order of two rows, a row's `IS NULL`, a domain's constraints, the text of an array or a label, `pg_typeof`, `enum_first`, a `SECURITY DEFINER` function | Each leaves a mark in the outline (`Form::Deferred`), or is known to be stable. Nothing around it is a constant |
| Nor this | What a domain's check, or a function that is more than one expression, computes from its argument | That argument is not a constant in there |
| A constant for PostgreSQL | A column of a `WITH` that has one reader, or one that a subquery hands on | It stands for its constant, as a plain subquery's did |
| And this | Any immutable call on constants, such as `abs(coalesce($1, 0))`, and a function in SQL that is `IMMUTABLE` or one expression | It is worked out with the others |

Three more slips turned up. `ROW(a, b)` was not seen to be a row, as `(a, b)` was. An argument that a function does not use was never worked out. And `INSERT ... VALUES` dropped its outlines, since it works out
every value anyway, though a `CASE` among them may pass over a constant.

**Tests.** `a_comparison_of_rows_guards_no_failing_constant` and `a_column_of_a_with_may_guard_a_constant`. In `answers/cases/constants.sql`, "What PostgreSQL leaves until it runs guards no constant" and
"A column of a WITH, or a function in SQL, may guard a constant".

An attack on the fix compared 815 statements, with such columns under outer joins, aggregates and windows: 47 had got better, and none worse.

## What is left

Of the 1,653 statements that we ended with, no write goes ahead only here, and 50 fail only here. Nearly all have a guard that PostgreSQL decides although it names a column, such as `0 IN (0, id)`, `(0, id) = (1, 1)` or `coalesce(1, id) = 1`,
or a `STRICT` function that is not `IMMUTABLE`, which PostgreSQL looks into only if all that it calls is strict too. To follow those, folding would have to compute with the values that it finds, and an outline holds no operators.
Those four kinds are now answered in the test of a `CASE`. An `IN` and an equality of rows are outlined as the simpler tests that they stand for. An operation on what may turn out to be constants keeps its own SQL, with NULL for each column.
A `STRICT` function is looked into if it has only strict operators and calls. Others are still refused, as is an `IN` of rows: `known_bug_a_guarded_constant_can_stop_a_write`.

**Cost.** Eight of the 50 used to be answered. Their guard is one of those, and their failing constant is now seen: `100 / d` where `d` is a column of a `WITH`. The same goes for an `INSERT ... VALUES`.
An `INSERT` whose values have a `CASE` or a `coalesce` now folds its constants in each run, as an `UPDATE` does. We did not measure that.
