# `query` read another table than the statement meant in its database

Kind: bug. Area: operations. Status: fixed.

**How it showed.** After `ALTER DATABASE m1 SET search_path = billing`, `query` summed `public.balances` and exited with 0. Adding
`current_database()` to the select list changed the sum. A stored `TimeZone`, or a schema named after the role, did the same. With
`--json`, a column called `database` hid the merchant's name.

**Cause.** Plain statements ran on pooled connections to `postgres`, where no database's stored settings apply. Others got a login.

**Fix.** Every database gets a login. To log in only where something is stored would need `pg_access`, which only the administrator may
read, and would miss the role's schema. `--json` refuses columns whose names would repeat in an object.

**Cost.** A login for each database: 4,000 took 2.5 to 2.7 s, against 1.4 to 1.6 (a test build, two nodes, no passwords, a busy machine).

**Tests.** `a_statement_means_what_it_does_to_a_client_of_each_database`, in `past`. The proxy in `a_large_result_takes_little_memory...`
used to cut a connection in its third database. It now cuts every third connection in its only one.
