# ROLLBACK TO closed the wrong cursors, and kept a lock

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of the core, run by a model, after a lead in a test of a3d88760.

**How it showed.** When statements were sent together, a function's cursor outlived the ROLLBACK TO that undid it, or was closed by a later savepoint's. CLOSE did not find it. And a row that a transaction's first query locked and then rolled back stayed locked.

**The cause.** The session runs ahead, and such a cursor got its place among the portals only when the answer came. A rollback that the session ran ahead through was sent only to databases that might have been written.

**The fix.** Each statement gets its place when it is passed. A rollback goes to every database that was used since the savepoint, and its answer closes the later cursors. CLOSE runs the pending statements first.

**The test.** `a_functions_cursor_keeps_its_place_among_the_statements_that_were_sent_with_it`, in `crates/front/tests/front/asked.rs`, and `a_rollback_in_the_first_query_gives_up_its_locks`, in `crates/sim/tests/crossed/cases.rs`.
