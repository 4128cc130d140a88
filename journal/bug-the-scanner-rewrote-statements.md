# Without its qualifier, a statement was another one

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `DROP m1.database x` dropped `m1`. `DELETE FROM shop.only orders` emptied `orders`, and `shop.order` was a syntax error. `sum(CASE
o.status WHEN ...)` was refused as being over two databases.

**Cause.** After a dot any word is a name, and the scanner removed the dot. It also took `(CASE o.status` for a column and its type.

**Fix.** `public.` takes the place of the qualifier, so the grammar sees the same statement. A reserved word is not taken for a column.

**Test.** `scan.txt`, and `a_pool_touches_the_merchants_that_postgres_would`.
