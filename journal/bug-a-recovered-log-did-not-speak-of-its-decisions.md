# A log's recovery kept a commit without saying that its decision was stored

Kind: bug. Area: committing. Status: fixed.

**How it showed.** Seed 548 of `the_bucket_loses_one_object` halved a payment with no error. One voter died, and its log was recovered. The other died before its log had heard of the commit, and the bucket
lost the term's last decision.

**Cause.** The first recovery learnt of the commit from the sequencer, and kept the prepare. But its final truncation point said [how far the term was stored](bug-a-lost-last-object-halved-a-payment.md) only
after an abort. So the second recovery asked that log, heard nothing, and took the payment for aborted.

**Fix.** The final point says so after any decision that the log had not noted. It makes no more requests.

**Test.** `a_lost_last_decision_is_named_if_the_recovery_of_another_log_has_heard_of_it`.
