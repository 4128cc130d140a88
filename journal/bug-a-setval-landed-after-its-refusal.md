# A `setval` could take effect after its 40001

Kind: bug. Area: sql. Status: fixed.

**How it showed.** While the bucket was silent, `BEGIN; SELECT setval('s', 100); ROLLBACK` got 40001, and the sequence later stood at 100.

**The cause.** Only a commit counted as something that can be in doubt. A `setval` is also kept when its transaction fails, is rolled back or is still open.

**The fix.** Each place that gives up on such an entry, or loses its reply, now says that the outcome is unknown: the owner, the reservation, the coordinator
and the gateway. The session passes that on as a 40003 of its own wording. Nothing else was committed, so the messages after it are read as after any error.

**The test.** The story `a_setval_meets_a_silent_bucket`.
