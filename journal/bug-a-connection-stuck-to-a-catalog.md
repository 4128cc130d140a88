# A pooled connection went on reading the merchant that a catalog query had named

Kind: bug. Area: sql. Status: fixed.

**How it showed.** After one query with `nspname = 'shop'`, a table called `pg_charges`, or a function beside `pg_typeof`, was read from `shop`
whatever the path said, even after DISCARD ALL. `pg_dump -n shop postgres` succeeded with an incomplete dump.

**Cause.** Every read that looked like a catalog query stayed with that database, and any name that began with `pg_` looked like one.

**Fix.** Only real system tables count. Only a query that has an oid in it follows the statement before it, and setting the path ends that. Where it
follows, the engine refuses unqualified names. A query of the catalogs of two databases is refused, and so is a dump of one from `postgres`.

**Test.** `an_oid_is_read_where_it_was_learnt_and_never_written_through`, and `a_pool_touches_the_merchants_that_postgres_would`.
