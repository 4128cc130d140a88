# A subquery gave a row although its HAVING was false

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `WITH w AS (TABLE f), alarm AS (SELECT 'many' FROM w HAVING count(*) > 100) SELECT ... WHERE EXISTS (SELECT FROM alarm)` found the alarm among three rows.
It came in with [the leaving out of unread outputs](bug-values-that-no-row-needs-failed.md).

**Cause.** In a query that makes one group, `count(*)` stands in for an unread output. If such a query is wrapped in another, a bare literal or parameter is copied to the wrapper, and it took
that stand-in along. The wrapper then became an aggregate, which always has one row.

**Fix.** An output that is seen from outside its query has no stand-in. It costs nothing.

**Test.** "An output that nothing reads is not worked out" in `answers/cases/admitted.sql`.
