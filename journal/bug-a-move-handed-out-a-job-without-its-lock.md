# A move to a newer snapshot handed out a job without its lock

Kind: bug. Area: committing. Status: fixed.

Found by an independent test of b8d66375, run by a model. That commit brought it.

**How it showed.** A function recorded its poll and marked the next free job, of which there was none. A job came. The transaction then locked another row, which moved it to a newer snapshot, and there it saw the job as its own. A second worker's `SKIP LOCKED` was given the same job. The first one's COMMIT got 40001, so nothing wrong was stored.

**Cause.** [A replayed query that took no row may take a free one](what-a-replay-may-skip.md). That is safe at COMMIT, under the shard's lock. But a move replays by the same rule, and takes no locks for earlier steps.

**Fix.** While its transaction stays open, a replay that takes a row which the first run did not is a conflict: `hands_out_unlocked_row` in `locks/notes.rs`. PostgreSQL commits this transaction, and here it gets 40001. Passing over the row instead would be stored if nothing changed before COMMIT.

**Test.** `a_move_to_a_newer_snapshot_hands_out_no_job_without_its_lock`, which fails without the fix.
