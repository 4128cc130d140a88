# A role that may read a database could not dump it

Kind: bug. Area: security. Status: fixed.

**How it showed.** `pg_dump` failed with 42501, and so did a query with `(update IS TRUE)`.

**Cause.** The scanner called every LOCK a write, and took a column called `update` for a statement.

**Fix.** `LOCK ... IN ACCESS SHARE MODE` is a read, and the three verbs count only if they go on as statements do. The engine still refuses a read
that would write.

**Test.** `a_role_that_may_only_read_may_lock_as_a_dump_does`.
