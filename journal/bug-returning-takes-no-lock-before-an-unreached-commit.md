# `RETURNING` takes no lock before a COMMIT that is never reached

Kind: bug. Area: sessions. Status: fixed.

An independent test of transactions, run by a model, found this with no fault. One query had BEGIN, an UPDATE with `RETURNING` that claimed a job, a statement that failed under a savepoint, and COMMIT. Its client sent ROLLBACK TO and went on.
A second worker claimed the same job without waiting, and the first got 40001 at COMMIT. Nothing wrong is stored. a3d88760 does the same.

**Cause.** The steps of a transaction whose end has arrived do not lock the rows that they change, so that it cannot deadlock. `may_have_arrived_whole` only guesses that the end will be reached.

**Fix.** When the input runs out with such a transaction still open, the session goes back to its checkpoint and runs it again with locks, before any reply leaves (`run_again_with_locks`).
It first lets go of the advisory locks of the first run, so that it takes all its locks in the client's order.

**What it costs.** Such a request runs once more, and so skips values of sequences. A transaction that reaches its COMMIT runs as before.

The tests are `returning_locks_its_row_before_an_unreached_commit` and `returning_locks_its_row_in_a_pipeline_that_only_seems_whole`.

## If it cannot run again

At first a request went on without its locks if it had called `setval`, signalled a session, released an advisory lock, been stopped in a step, begun a COPY FROM, or had 64 MiB of replies.

Three of those can run again after all. A second run is given the first one's `setval`, and conflicts if it wants another. A COPY has kept nothing yet. And large replies wait for the second run before they leave.

The others fail with 40001. If the client has had another error already, the savepoints are dropped, and ROLLBACK TO gives the 40001. A write that a savepoint has undone owes nothing.

We thought of locking those rows in one more step. But that step would be under the newest savepoint, so ROLLBACK TO would release the locks of earlier statements.

The tests are in `sim/tests/locked_code/failed_commits.rs`.
