# An export held temporary tables, and rows that never committed

Kind: bug. Area: security. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it showed.** A merchant's SQLite file had the administrator's temporary table as an ordinary one, and the rows of a large COPY that its client later abandoned.

**Cause.** Both are tables of the database's own file. `export` dropped the one kind of private table that it knew, a half-built index, and kept all others.

**Fix.** The rule is turned round: `export` keeps the catalog's lasting tables and our own three, and drops whatever else it finds. That also took out the table of advisory locks.
The catalog and the sequences in the file lose the sessions' definitions too, since a default or a view can hold text.

**Test.** `an_export_holds_nothing_of_any_session`.
