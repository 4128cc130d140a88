# A cursor gave rows that a later write had changed

Kind: bug. Area: sessions. Status: fixed.

A cursor's rows are made at `DECLARE`. PostgreSQL makes them at `FETCH`, so there a `VOLATILE` function sees what the transaction has
written meanwhile, and `FOR UPDATE` skips the rows that it has changed.

An answer now says whether such a function reads a table, which adds a flag to the peer format. `FETCH` of its rows is then refused after any
write. "A cursor gives no row that a write may have changed" in `answers/cases/admitted.sql` shows it.

With `FOR UPDATE`, a loop that updates the rows that it has fetched must work, and at first the session could not tell that from a write ahead of the cursor. Running the query again
would not do, since a write may change only columns that the cursor does not show. Now such a query also selects its tables' keys. Its answer lists a hash of each, and so does that of every
write while the cursor is open, cascades and upserts included. `FETCH` and `MOVE` are refused when they come to a row that has changed. If the query reads a view or a subquery, its rows are not known,
and any changed row refuses the rest. That adds a flag and a list to the peer format, and a `DELETE` under such a cursor goes row by row.
"A cursor FOR UPDATE gives no row that was changed ahead of it" shows it.

At first the keys of all joined tables counted, even under `FOR UPDATE OF` one. So a loop over a bill's lines that updated the bill was refused at its second `FETCH`. Now only what is locked counts:
"A cursor FOR UPDATE OF one table heeds no write to another". A write ahead of the cursor still counts after `ROLLBACK TO` has undone it.
