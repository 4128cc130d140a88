# A cursor gave rows that a later write had changed

A cursor's rows are made at `DECLARE`. PostgreSQL makes them at `FETCH`, so there a `VOLATILE` function sees what the transaction has
written meanwhile, and `FOR UPDATE` skips the rows that it has changed.

An answer now says whether such a function reads a table, which adds a flag to the peer format. `FETCH` of its rows is then refused after any
write. With `FOR UPDATE` it is refused if an `UPDATE`, `DELETE` or `MERGE` changed rows before the first `FETCH`, in whichever table.
"A cursor gives no row that a write may have changed" in `answers/cases/admitted.sql` shows both.

A loop that updates the rows that it has fetched must work, and the session cannot tell that from a write ahead of the cursor without
running the query again at each `FETCH`. That stays open: `known_bug_a_cursor_for_update_gives_a_row_that_was_changed_ahead_of_it`.
