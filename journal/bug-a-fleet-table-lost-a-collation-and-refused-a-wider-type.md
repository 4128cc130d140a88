# A fleet table lost a collation, and refused a wider type

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model. Over merchants whose column has `COLLATE "C"`, `upper()` and `ILIKE` differed beyond ASCII. And while a migration widened `varchar(20)` to `varchar(50)`, the fleet table got 42804, though the manual allows a wider type.

**Cause.** A fleet table could not declare a collation, and `IMPORT` left it out. Worse, a condition that the owners tested went by each merchant's collation, and the rest by the default, so rows could be lost between them. `widens` wanted equal modifiers.

**Fix.** As with PostgreSQL's foreign tables, a column has the collation that it is declared with, in the owners' conditions too. `IMPORT` copies it, from format 15. A collation no longer keeps the owners from aggregating, except in `min` and `max`.
A longer `varchar`, a finer time, and a `numeric` with no fewer digits on either side of the point are wider. A `citext` column that a merchant lacks is NULL even if it lacks the extension too.

**Tests.** `a_column_is_read_as_its_fleet_table_declares_it_if_nothing_is_lost`, and two queries in `a_fleet_table_is_the_union_of_its_merchants`.

**Cost.** A fleet table that was imported earlier keeps the default collation until it is imported again.
