# FOR UPDATE locked nothing through a view, or beside one

Kind: bug. Area: sql. Status: fixed.

**How it showed.** Two transactions read a row `FOR UPDATE` through a view. Neither waited, and the later COMMIT got 40001.

**The cause.** The binder knew only the keys of plain tables in the FROM at hand, and gave up on all of them if any entry was something else.
So it was worse than documented: `FROM t, unnest($1) ... FOR UPDATE`, or a join with a WITH query, did not lock `t` either.

**The fix.** A view or subquery inherits the clauses that apply to it, and hands its tables' keys up as hidden outputs. The outer query locks what passes its own conditions and limit.
Only a subquery with a limit or a clause of its own locks for itself, as in PostgreSQL. To push the clause down always would be simpler, but would lock every row of the view.
Functions, VALUES and WITH queries are passed over.

The same change tells the four strengths apart, though the parser knows two: a clause with KEY is respelt with a mark before it.
A DELETE, or a change of a column that a foreign key could refer to, waits for `FOR KEY SHARE`, and other updates do not. A foreign key takes that lock on its parent.

**The test.** `answers/locking.rs` has views of views, laterals, functions, `nextval`, foreign keys and all four strengths among its interleavings with PostgreSQL.
