# A statement's own cascade deleted the row that it had written, and orphans committed

Kind: bug. Area: sql. Status: fixed.

`WITH closed AS (DELETE ...) INSERT ...` on a table that refers to itself said `INSERT 0 1`, and the row was not there. So did a `MERGE`.
PostgreSQL fails both with 23503. A `citext` child of a `text` key could be updated into an orphan, and a deferred check overlooked `'gold
'` beside `'gold'`.

A row's parent was looked for when the row was written, and that was enough unless another table's part of the statement could remove it.
Whether a key had changed, and which children a check was for, went by the equality of the child's type.

Now the check waits in the statement's queue whenever the statement can remove a parent: it has several parts, it changes rows of a table
that has children, or it is running actions. A row's actions come before its checks, as in PostgreSQL. Children are compared in the parent's
type. Such an `UPDATE` of a foreign key holds one more copy of each row until it ends.

"a row is checked before its own statement's cascade can reach it" and "a child's key is compared in its parent's type" in `answers/cases/dependencies.sql` show it.
