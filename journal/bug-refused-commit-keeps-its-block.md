# A refused COMMIT left its block open without its writes

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A session held an advisory lock or a temporary table, and its role lost the right to write. COMMIT failed. ROLLBACK TO then stopped
the node, or succeeded, and so did a second COMMIT, without the earlier writes.

**The cause.** The session took its transaction out of the block, and only then made the statement that checks its holds. That could fail, and the
error counted as a statement's, which keeps savepoints.

**The fix.** The check is made first. If it cannot be, the transaction is rolled back and the error is the commit's own, which ends the block. It
costs nothing.

**The test.** `a_commit_whose_check_is_refused_ends_its_block`, in the front's tests.

**An attempt to break it,** by someone who did not write it. With a lock and with a temporary table, `COMMIT`, `END`, `COMMIT AND CHAIN` and `RELEASE` with `COMMIT` each got 42501 and ended the block. `ROLLBACK TO` then got 25P01, and no row was stored.
