# A column with a schema was read from an alias, so a DELETE of one row deleted all

Kind: bug. Area: sql. Status: fixed.

**How it showed.** In `DELETE FROM shop.orders WHERE EXISTS (SELECT 1 FROM shop.cancelled orders WHERE orders.id = shop.orders.id)` both sides meant
the alias.

**Cause.** From `postgres` the scanner cut `shop.` out. On any other connection, the binder let a schema match an entry that has none.

**Fix.** The template keeps a schema, and a schema matches only a relation that is in it and has no alias. Stored text may still call a relation by
the schema that it has since left.

**Test.** The case "a column's schema never leads to an alias" in `queries.sql`, and `a_pool_touches_the_merchants_that_postgres_would`.
