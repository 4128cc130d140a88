# An index or a generated column could hold an enum's label as text

Kind: bug. Area: sql. Status: fixed.

PostgreSQL gives 42P17 for `e::text` there, since a label can be renamed. We accepted it, and so made dumps that it would not restore.

The cast changes no cell, and passed for immutable. In a definition it now counts as stable, except inside a function, since an `IMMUTABLE`
function is the usual way to index a label. An index of this kind that is already stored goes on working, but its table cannot be rebuilt
until it is dropped. "The text of a label is not immutable" in `answers/cases/admitted.sql` shows it.
