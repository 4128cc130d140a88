# A search of the catalogs found no merchant

Kind: bug. Area: sql. Status: fixed.

A report over a schema for each merchant begins with `SELECT table_schema FROM information_schema.tables WHERE table_name = 'invoices'`. From `postgres` that read one database, gave no row and no error, and the report totalled nothing.

To answer it, one statement would have to open every database. So it is refused, and the question was which queries to refuse.

| Rule | Outcome |
|---|---|
| All that name no schema | Drivers read all of `pg_type` as they connect, and `\dn` and `pg_dump` read whole catalogs |
| Those that give no row | `count(*)` and `EXISTS` give one, and a table of that name in `postgres` would hide the gap |
| **Those that look for a name or list tables, and show the schema or miss the table** | Chosen. The manual has the table |

With the search path at a merchant, tools ask for a table's columns by its name alone, and mean that merchant. There we refused only a search whose first column is the schema, which [was too little](bug-a-search-from-a-merchant-left-the-others-out.md).
Nothing is refused while the role can read no other database, so a lone application in `postgres` is not affected. Finding that out lists the databases, which only such a query pays for.
Stored code cannot ask for that list, so there the first column decides.

A list of `pg_namespace` alone still shows one database, as the manual says.

The test is `a_search_of_all_schemas_does_not_leave_merchants_out`.
