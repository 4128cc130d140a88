# A loop called its query's functions too early

Kind: bug. Area: sql. Status: open.

An independent test, run by a model, left this as a lead, and a comparison with PostgreSQL 15 confirmed it.

**How it showed.** `FOR r IN SELECT charge(id) FROM t LOOP ... EXIT ...` charged every row. A function that read what the body wrote saw none of it.

**Cause.** A loop ran its whole query first, since SQLite has no snapshot that would keep the body's writes from a scan. PostgreSQL fetches ten rows and then fifty at a time, or one at a time where the code may commit.

**Fix.** Such a plan already gathered its rows first and made the calls afterwards. The loop now keeps the gathered rows, and makes the calls in PostgreSQL's batches.
`COMMIT` and `ROLLBACK` finish the remaining rows first, as they do there, so a paused frame has the same form as before.

**Test.** `answers/cases/loops.sql`.

## What is left

All calls still come first if SQLite makes one of them, or if what follows the gathering needs the query's snapshot:

- The call is in a subquery, a view, `WITH`, `CASE`, `coalesce`, `AND`, `OR`, `ANY` or `ALL`, or a field is taken from its result.
- It is in `WHERE`, unless the query only picks rows of one table and has a call in its select list too.
- The query has `UNION`, `DISTINCT` or `OFFSET`, sorts by a column's number, or tries an advisory lock.
- The call is an argument of a `STABLE` or `IMMUTABLE` function. At first the latter waited too, and an independent test, run by a model, had one see the body's writes.

So do `nextval`, and a function of one query in SQL that is alone in the select list.

We considered refusing a loop whose body changes a table that its calls have read. That would refuse common loops that are right, where each turn concerns another row. We did not build it.

**Test.** `known_bug_a_loop_makes_the_calls_of_rows_that_it_never_fetches`.
