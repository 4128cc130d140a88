# Two locks were accepted and excluded nobody

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, found both among the manual's differences from PostgreSQL. Nothing wrong was stored.

- A role that may only read could say FOR UPDATE. It kept no lock, since it has no right to keep writers waiting. It now gets PostgreSQL's 42501.
- A definition listed no locks, and so passed LOCK TABLE. Now a relation's definition counts as a row, which LOCK TABLE shares and a definition or TRUNCATE changes. We did not give definitions ACCESS EXCLUSIVE, since every migration would then wait behind open writers, and stop all who come after it.

A definition pays for one more comparison of the catalog's tables, in an open transaction or while anybody holds a lock there.

The tests are `a_role_that_may_only_read_is_refused_a_row_lock` and `a_definition_waits_for_lock_table`.
