# From `postgres`, asyncpg's lookup of an array's type was refused

Kind: bug. Area: sql. Status: fixed.

**How it showed.** The test of asyncpg got 0A000 for a parameter of type `bigint[]`.

**The cause.** The [fix for catalog filters](bug-a-catalog-filter-read-the-wrong-merchant.md) refuses a query whose subquery hands a schema's name on, unless something says which database is meant.
asyncpg's lookup hands one on, and the oid of a built-in type names no database.

**The fix.** A query that picks its rows by `oid = ANY (...::oid[])` is routed by those oids, and is not refused for handing a schema's name on.

That excused too much, and [a general rule](bug-a-joined-name-of-a-schema-was-refused.md) has replaced it.

**The test.** `drivers::asyncpg`.
