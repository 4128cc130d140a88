# A session's temporary schema was taken for a database

Kind: bug. Area: sql. Status: fixed.

**How it showed.** On a merchant's connection, `SELECT * FROM pg_temp_16385.t`, with the name that the catalogs give, failed with "permission denied for database".

**Cause.** The scanner took every qualifier that begins with `pg_` for one of the cluster's databases, except `pg_temp` itself.

**Fix.** One that begins with `pg_temp` is a schema. The engine still refuses another session's.

**Test.** `the_sessions_temporary_schema_is_not_taken_for_a_database`.
