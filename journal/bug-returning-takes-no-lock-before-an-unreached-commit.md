# `RETURNING` takes no lock before a COMMIT that is never reached

Kind: bug. Area: sessions. Status: open.

An independent test of transactions, run by a model, found this with no fault. One query had BEGIN, an UPDATE with `RETURNING` that claimed a job, a statement that failed under a savepoint, and COMMIT. Its client sent ROLLBACK TO and went on.
A second worker claimed the same job without waiting, and the first got 40001 at COMMIT. Nothing wrong is stored. a3d88760 does the same.

**Cause.** The steps of a transaction whose end has arrived do not lock the rows that they change, so that it cannot deadlock. `may_have_arrived_whole` only guesses that the end will be reached.

**Fix.** When the input runs out with such a transaction still open, the session goes back to its checkpoint and runs it again with locks, before any reply leaves (`run_again_with_locks`).
It first lets go of the advisory locks of the first run, so that it takes all its locks in the client's order.

**What it costs.** Such a request runs once more, and so skips values of sequences. A transaction that reaches its COMMIT runs as before.

The tests are `returning_locks_its_row_before_an_unreached_commit` and `returning_locks_its_row_in_a_pipeline_that_only_seems_whole`.

## What is left

A request cannot run again if it has called `setval`, signalled a session, been cancelled or timed out in a step, begun a COPY FROM, or had to send 64 MiB of replies. Its rows then stay unlocked.
`known_bug_returning_takes_no_lock_if_its_transaction_cannot_run_again` shows the first, and we infer the others from the code. The owner would have to lock the rows of steps that have already run, which we have not tried.
