# `currval` was stale after a failed COMMIT

Kind: bug. Area: sessions. Status: fixed.

An independent test of transactions, run by a model, left this as a lead. A deferred trigger drew from a sequence, and the COMMIT then failed. `currval` gave the value from before that draw, where PostgreSQL gives the trigger's.

**Cause.** No answer says what failed work has drawn, so a session forgets its values at an error. It did that only for a statement's error, and not for a commit's.

**What failed.** The first fix forgot them at both. Another independent test found that `currval` then got 0A000 after any COMMIT that a deferred constraint failed, where a3d88760 had answered rightly.

**Fix.** Deferred triggers report their draws when they fail, as they do when they succeed. The session forgets its values only if triggers may have been deferred, and the commit was stopped or is in doubt.

The test is `currval_follows_the_draws_of_a_commit_that_fails`.
