# An error that a function raised as 55P03 was not checked at COMMIT

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** Two transactions each got `RAISE lock_not_available` under a savepoint, went on, and undid the cause of the other's error. Both committed, which no serial order gives.

**The cause.** A step that failed to get a lock says nothing of the data, so it is not replayed. It was known by its SQLSTATE alone.

**The fix.** Such an error counts as data if it has a context, as all errors of stored code do.

**The test.** `an_error_that_a_function_raises_is_checked_at_commit_whatever_its_code`, in `crates/sim/tests/crossed/cases.rs`.
