# A syntax error that only the binder found came after a commit

`INSERT ...; COMMIT; SELECT * FROM (SELECT 1)` committed, and then gave 42601. PostgreSQL runs none of it. So it was with two `ORDER BY`, `LIMIT`
or `WITH` clauses on one query. PostgreSQL's grammar already found `a < b < c`, but is not given a very long statement.

What follows a `COMMIT` was parsed first, but the parser takes these. Its queries, writes and views are now put to the binder's own three
checks too. "So does a syntax error that the parser lets through" in `answers/cases/admitted.sql` shows it.

The expressions of other definitions are not walked: `known_bug_a_syntax_error_in_a_constraint_may_follow_a_commit`.
