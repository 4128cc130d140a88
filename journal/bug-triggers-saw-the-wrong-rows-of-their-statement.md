# Triggers saw the wrong rows of their own statement

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of the core, run by a model. One session, with no fault, committed other rows than PostgreSQL does.

| What showed | Cause | Fix |
|---|---|---|
| `AFTER INSERT ... WHEN (is_first(NEW.customer))` never fired | A `WHEN` ran as a statement of its own, so a STABLE function in it saw the rows just written | It shares its statement's snapshot. It is judged ahead, while the tables are unchanged, and the verdict is kept under the values that it was given. If none fits when its turn comes, and it reads a changed table, it is refused |
| `AFTER ... FOR EACH STATEMENT WHEN (total() < 0)` let an overdraft commit | It was judged before the statement | It is judged after the last row, and before any AFTER trigger |
| After `WITH old AS (DELETE ...)`, a BEFORE INSERT trigger saw the deleted rows | All parts' changes are made at the end, and a part with BEFORE triggers forgot that its table had some waiting | The last part makes the others' changes once its own rows are known. Elsewhere the read is refused |
| The triggers of a member that nothing reads fired first | Only its changes were put last | Such members run last, in reverse, as in PostgreSQL |

A foreign key's action takes a new snapshot, so a child's `WHEN` sees that its parent has gone.

**Considered:** refusing every STABLE read of a changed table in a `WHEN`. That would have refused the one-row insert above, which is the common use.

**Cost.** A write to a table whose `WHEN` may read it works out all its rows before it stores one, so such a COPY must fit in memory. Names decide which tables those are, and others pay one test for each row.

**Left as it is.** A member that gives several rows runs to its end before its reader begins, so its triggers see none of the reader's rows. In PostgreSQL that depends on the plan.

**Tests.** `triggers_see_as_much_of_their_statement_as_in_postgres` crosses timings, volatilities and statements from a seed, and `cases/turns.sql` has the three finds.
