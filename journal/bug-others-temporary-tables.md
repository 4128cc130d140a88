# Any session could read and change another's temporary tables

Kind: bug. Area: security. Status: fixed.

**How it showed.** `m1.pg_temp_16388.fees` reached the administrator's table, in the past too. Changing the rows that a large COPY had set aside made
it store fewer than it reported, or stopped the owner.

**The cause.** Only the search path left other sessions' schemas out. A qualifier, a function's own path or a sequence's oid found them.

**The fix.** Whatever is about to use a relation asks `Catalog::check_reachable`, and gets 0A000 for a temporary schema that is not the session's:
queries, writes, definitions and the functions of sequences. That holds under `as_of` too. `pg_sequences` leaves them out. A staged COPY also
checks the numbers and total size of its batches, which adds a field to the peer format.

**The test.** `no_statement_reaches_another_sessions_temporary_relations`.
