# Two single objects stopped databases that could do without them

Kind: bug. Area: committing. Status: fixed.

**Found by** an independent test of [the copies of batches](a-copy-of-each-batch.md), run by a model. Nothing was lost, and the key was named.

## A lost last decision

The loss of a dead sequencer's last decision stopped the databases that had a payment in flight.

**Cause.** The sequencer said that its term was stored up to its last object. Logs repeated that, and a sealer that found less refused, though the object before lists all that was acknowledged.

**Fix.** It now speaks only of its last object but one, which stays true after any one loss. If both are lost, the earlier is named, and either mends the term.

A sealer that has lost the last object also ends its seals sooner. The sequencer could write past those, and so commit a payment that the sealer had aborted, if none of the PUTs in between was answered.
That was possible before too, when nobody had heard of the lost object. Its window now counts from the last object but one.

**Cost.** The window of 16 positions is about one shorter. `verify` no longer misses the last object of a term that is not sealed. Nothing new is stored or sent.

**Tests.** `a_lost_last_decision_stops_no_database_with_a_payment_in_flight` and `a_sequencer_stays_within_the_seals_that_would_follow_the_loss_of_its_last_decision`.
Two tests that lose both objects now expect the earlier key in the error.

## A damaged batch before its log's mark

A damaged batch stopped all of a dead node's databases, if neither its copy nor its log's mark had landed.

**Cause.** The mark was sent beside the first batch. Without it, the batch might be of format 12, and have counted alone.

**Fix.** An earlier position's copy shows as much as the mark does. No position with a copy is sent until the mark or the log's first copy is stored, and that copy is not compacted before the mark is stored.
To wait for the mark alone is simpler, but one hanging PUT would then stop all of a node's commits. It was not built.

**Cost.** The first batch of each node's life, and its first after an upgrade, take one more round trip.

**Test.** `a_damaged_batch_stops_nobody_though_its_logs_mark_is_late`.
