# `RETURNING` takes no lock before a COMMIT that is never reached

Kind: bug. Area: sessions. Status: open.

An independent test of transactions, run by a model, found this with no fault. One query had BEGIN, an UPDATE with `RETURNING` that claimed a job, a statement that failed under a savepoint, and COMMIT. Its client sent ROLLBACK TO and went on.
A second worker claimed the same job without waiting, and the first got 40001 at COMMIT. Nothing wrong is stored. a3d88760 does the same.

**Cause.** The steps of a transaction whose end has arrived do not lock the rows that they change, so that it cannot deadlock. `may_have_arrived_whole` only guesses that the end will be reached.

No fix has been tried. The session could go back to its checkpoint before such replies leave, and run those steps again with locks.

The test is `known_bug_returning_takes_no_lock_before_an_unreached_commit`.
