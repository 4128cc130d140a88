# A syntax error that only the binder found came after a commit

Kind: bug. Area: sql. Status: fixed.

`INSERT ...; COMMIT; SELECT * FROM (SELECT 1)` committed, and then gave 42601. PostgreSQL runs none of it. So it was with two `ORDER BY`, `LIMIT`
or `WITH` clauses on one query. PostgreSQL's grammar already found `a < b < c`, but is not given a very long statement.

What follows a `COMMIT` was parsed first, but the parser takes these. Its queries, writes and views are now put to the binder's own three
checks too. "So does a syntax error that the parser lets through" in `answers/cases/admitted.sql` shows it.

The expressions of other definitions were not walked, so the same mistake in a check or a default still came late. Every expression and query of a definition is now checked
as it is read. "A syntax error inside a definition comes before an earlier COMMIT" shows it.
