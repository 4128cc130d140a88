# The new rows of two transactions shared a lock

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, had two transactions each add a row to a table without a primary key, and lock it. One's row was hidden from its own SKIP LOCKED, or gave 55P03 or a false deadlock.

Such a row's lock is named by its rowid, and each open transaction numbers its new rows from the same point.

A transaction's private image now notes the first rowid that it has given out in each such table. Rows from there on are its own, which nobody else can see, so they take no lock and are never skipped. To name rows by their contents instead would let a lock lapse whenever a column changed.

The generated `the_same_statements_wait_fail_and_skip_as_in_postgres` shows it.
