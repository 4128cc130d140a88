# `currval` was stale after a failed COMMIT

Kind: bug. Area: sessions. Status: fixed.

An independent test of transactions, run by a model, left this as a lead. A deferred trigger drew from a sequence, and the COMMIT then failed. `currval` gave the value from before that draw, where PostgreSQL gives the trigger's.

**Cause.** No answer says what failed work has drawn, so a session forgets its values at an error. It did that only for a statement's error, and not for a commit's.

**Fix.** It forgets them at both, and `currval` gets 0A000 until the next `nextval`, as the manual says. A conflict keeps them, since nothing of that run is kept.

The test is `currval_is_not_stale_after_a_commit_that_drew_and_failed`.
