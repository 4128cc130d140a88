# DROP OWNED left a role its grant on the database

Kind: bug. Area: security. Status: fixed.

An independent test of clients, run by a model, found that a role logged in and deleted rows after `DROP OWNED BY` it had succeeded.

**Cause.** The statement is a definition in one database, and grants on databases are rows of `pg_access`, which only a session changes.

**Fix.** The administrator's session revokes them in the same transaction, on every database, as PostgreSQL does. In `DO`, the engine leaves that to the session as an errand.
Other stored code gets 0A000 if the role has a grant there. A role that could not revoke the grant gets PostgreSQL's warning 01006. It costs `DROP OWNED` one more read of the roles.

**Test.** `drop_owned_revokes_grants_on_databases`.
