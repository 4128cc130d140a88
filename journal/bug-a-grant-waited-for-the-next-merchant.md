# A grant on a mistyped name waited for the next merchant

Kind: bug. Area: security. Status: fixed.

The manual of a3d88760 listed this as a difference, and an independent test, run by a model, counted it as a leak. `GRANT ... ON DATABASE` took a name that no database had, and opened whichever merchant got that name later.

It now gives 3D000, as in PostgreSQL. The grant's transaction reads the database, so a DROP cannot come between the look and the commit. That makes a GRANT a transaction across databases, which waits for that database's owner.

Grants that are already waiting stay, since an administrator may have meant them. The changelog has the queries that find them. The test is `a_grant_on_a_mistyped_name_is_refused`.
