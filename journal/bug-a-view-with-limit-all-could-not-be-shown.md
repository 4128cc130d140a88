# A view with `LIMIT ALL` could not be shown

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `pg_get_viewdef` refused it with 0A000.

**Cause.** The clause is now kept as `LIMIT NULL`, and only a whole number was spelt there.

**Fix.** A NULL limit is spelt `ALL`, as PostgreSQL does. It costs nothing.

**Test.** The last case of `answers/cases/admitted.sql`.
