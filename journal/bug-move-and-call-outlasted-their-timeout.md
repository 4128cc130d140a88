# MOVE and a CALL across databases outlasted statement_timeout

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** With a timeout of 2 s, both were still running after 20.

**The cause.** Each window of the cursor, and each EXECUTE of the procedure, was given the whole timeout again.

**The fix.** A move looks at the clock before each window. The statements of one call's transaction share one timeout.

**The test.** `a_statement_of_many_steps_has_one_timeout`, in `crates/sim/tests/crossed/cases.rs`.
