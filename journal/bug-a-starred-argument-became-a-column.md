# A starred argument became a column

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of [the fix for loops](bug-a-loop-could-not-find-a-field-or-a-row.md), run by a model. In a table `status` with a column `status`, `jsonb_build_object('n', stamp(id), 'row', status.*)` held the column and not the row, if `stamp` was volatile PL/pgSQL.

**Cause.** `t.*` was rewritten to `t`, and a bare name means a column first. Two places did so: `single_out_names`, and `without_stars`, which serves any call of a database's own function.

**Fix.** Both write `syntax::named::row_called`, which the binder looks for among the relations first.

**Test.** "a starred argument is the row, though a column has its name" in `answers/cases/loops.sql`. It costs nothing.
