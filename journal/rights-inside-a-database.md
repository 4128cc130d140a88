# Rights inside a database

Kind: decision. Area: security. Status: current.

[The manual](../docs/rights.md) says what works. This says why it is built so.

## Where rights are kept

Roles and grants on databases stay in `pg_access`. Owners, access lists and the roles of policies are in the database that they are about, so they commit with its definitions and need no second database on the way of a statement.

They are a second row beside the catalog, and outside its digest. Ten thousand merchants that each grant to a role of their own would otherwise have ten thousand schemas, and share no plans. A flag in the catalog says whether the row exists, and a role that has every privilege seldom reads it.

A database knows a role by a hash of its name and its birth. `DROP ROLE` cannot visit every database, and so a namesake must inherit nothing.

## One check

Binding a statement lists what it needs (`rights::Demands`). `permit::check` compares that list with the role each time that a plan runs, in stored code too, so a cached plan decides nothing. Only policies change a plan's SQL, so plans are kept by the policies that apply, not by role.

## Hidden rows

SQLite tests conditions in any order, and `secret::int = 0` puts the secret in its error. So a table with policies is read in a subquery that SQLite may not merge. We copy into it the conditions that never call our functions, which keeps lookups by key (`bind/barrier.rs`).

## What was given up

- A view's owner is judged by a note of its standing in the database. Reading `pg_access` for it would put a second database in every such statement. That [leaked](the-check-of-rights-and-streams.md), so nodes now correct the notes.
- The past is closed to roles with partial rights. It would be judged by the grants of its time, and so a revoke would hide nothing.
