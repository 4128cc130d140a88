# `RETURNING` took no lock after COMMIT AND CHAIN

Kind: bug. Area: sessions. Status: fixed.

An independent test of transactions, run by a model, began a chained transaction with a pipeline: an UPDATE with `RETURNING`, and an advisory lock. A second worker claimed the same job without waiting, and the first got 40001.

**Cause.** The pipeline seemed to have arrived whole. By reading, `find_last_end` takes a Bind of the unnamed statement for the one that last had that name, which was the COMMIT.

**Fix.** A transaction that only seemed whole [runs again with locks](bug-returning-takes-no-lock-before-an-unreached-commit.md), or fails if it cannot.

The test is `returning_locks_its_row_in_a_pipeline_that_only_seems_whole`.
