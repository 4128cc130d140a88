# A cursor WITH HOLD missed rows that its transaction deleted

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A worker drained an outbox with `DECLARE ... WITH HOLD; DELETE; COMMIT`, and then fetched. Rows that another session had inserted meanwhile were deleted, and were in no batch.

**The cause.** COMMIT ran the DELETE again on the newest version, but compared only the windows of the cursor that had been made so far. The rest came from the old snapshot. A read that was sent together with COMMIT had the same fault.

**The fix.** Before a transaction that may have written commits, it asks each held cursor for its last window, whose hash covers every row. The commit's replay compares that. Pending statements run before the commit while such a cursor is open. So the query runs to its end once more, or twice if its database has changed. PostgreSQL also runs it at COMMIT. A transaction that only reads pays nothing.

An independent test of that fix, run by a model, found another way to lose the rows. A cursor that calls a VOLATILE function is refused after a write, and for a held one the refusal came only at FETCH, after the DELETE had committed. It now comes at COMMIT: see `a_held_cursor_that_cannot_give_its_rows_is_refused_before_they_are_deleted`, in `crates/front/tests/front/asked.rs`. PostgreSQL gives the rows. So could we, if we knew that the function had read no table.

We could have read the cursor as of the commit's own moment. But a replay runs the query before the transaction's writes and after others', and no past moment need be just that.

**The test.** `a_held_cursor_shows_the_moment_at_which_its_transaction_commits`, in `crates/sim/tests/crossed/cases.rs`, and the generated conversations beside it.
