# A large COPY saw its own rows

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** With a default that called a STABLE function over its own table, a file of 3 MB got a new batch number for each megabyte.

**The cause.** Each megabyte is sent as a statement, and so saw those before it.

**The fix.** Where a write must make all its rows before it stores any, the engine joins the pieces and runs them as one. Such a COPY then holds all its rows in memory, as an INSERT would, and gets 53200 if they do not fit. Other tables are loaded as before.

**The test.** `a_stable_default_sees_no_row_of_a_copy_that_comes_in_pieces`, in `crates/sim/tests/crossed/cases.rs`.
