# A session could not name its own temporary schema, and tripped over those of others

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `SELECT * FROM pg_temp_16385.t`, with the name that the catalog shows, got 42501 or 3D000 about a database. Under `as_of` a temporary
table's name meant the lasting table of that name. `pg_sequence_last_value` over all of `pg_class` failed while any other session had a temporary
sequence, and `information_schema.sequences` listed those.

**The cause.** The scanner took every qualifier that starts with `pg_`, except `pg_temp` itself, for a database. A read of the past carried no hold. The
refusal of others' sequences also covered a function for which PostgreSQL answers NULL.

**The fix.** On a merchant's connection `pg_temp_N` is a schema, and the engine refuses another session's as before. A past moment has the temporary
tables that the session had by then, so a name means what it meant at that moment. Another session's sequence has no last value, and is not listed.

**The test.** `a_session_may_call_its_temporary_schema_what_the_catalog_does`, `in_the_past_a_name_means_the_temporary_table_that_it_meant_then` and
`no_statement_reaches_another_sessions_temporary_relations`.
