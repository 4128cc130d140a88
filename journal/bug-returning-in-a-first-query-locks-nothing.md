# RETURNING locks nothing before an advisory lock in a first query

Kind: bug. Area: sessions. Status: open.

An independent test of a3d88760, run by a model, sent BEGIN, an UPDATE with RETURNING and `pg_advisory_xact_lock` in one query string. Another writer changed the row without waiting, and COMMIT got 40001. Nothing wrong is stored.

The advisory lock makes the UPDATE run before the session knows whether the transaction has arrived whole. A whole one must not deadlock, so such a step locks no changed rows (`Terms::locks_changes`).

No fix has been built. Locking at once would break that promise. The session should instead have its steps take their locks when it first waits for its client, and no message does that yet.

The test is `known_bug_returning_locks_nothing_before_an_advisory_lock_in_the_first_query`.
