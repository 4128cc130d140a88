# A large COPY saw its own rows

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** With a default that called a STABLE function over its own table, a file of 3 MB got a new batch number for each megabyte.

**The cause.** Each megabyte is sent as a statement, and so saw those before it.

**The fix.** Where a write must make all its rows before it stores any, the engine joins the pieces and runs them as one. Such a COPY then holds all its rows in memory, as an INSERT would, and gets 53200 if they do not fit. Other tables are loaded as before.

**What the first fix broke.** It joined the pieces for any STABLE function, so an independent test, run by a model, got 53200 for 40 MB on a node of 256 MiB.
Now the function must name the table, a view, other code or `EXECUTE`. A test of that change added domains and tables with policies. If the load may write other tables, any table's name counts.

**The tests.** `a_stable_default_sees_no_row_of_a_copy_that_comes_in_pieces`, and `a_stable_default_that_cannot_see_a_lone_copy_does_not_limit_its_size`.
