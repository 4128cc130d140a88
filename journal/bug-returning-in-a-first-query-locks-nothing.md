# RETURNING locks nothing before an advisory lock in a first query

Kind: bug. Area: sessions. Status: fixed.

An independent test of a3d88760, run by a model, sent BEGIN, an UPDATE with RETURNING and `pg_advisory_xact_lock` in one query string. Another writer changed the row without waiting, and COMMIT got 40001. Nothing wrong is stored.

The advisory lock makes the UPDATE run before the session knows whether the transaction has arrived whole. A whole one must not deadlock, so such a step locks no changed rows (`Terms::locks_changes`).

The session now looks ahead (`session/lookahead.rs`). If no COMMIT or ROLLBACK is among the rest of its input, the block cannot have arrived whole, and its steps lock what they change. To take the locks only when it first waits for its client would have left the row open during the wait for the advisory lock.
It costs a pass over the headers of a pipeline's messages, and the reading of its queries from the last back to one that ends a block.

The test is `returning_locks_its_row_before_an_advisory_lock_in_the_first_query`, and `answers/locking.rs` generates such queries.
