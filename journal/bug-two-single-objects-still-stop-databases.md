# Two single objects still stop databases that could do without them

Kind: bug. Area: committing. Status: open.

**Found by** an independent test of [the copies of batches](a-copy-of-each-batch.md), run by a model. Nothing is lost, and the key is named. No fix has been tried.

| What happens | Cause | Left to try | Test |
|---|---|---|---|
| A damaged batch stops all of a dead node's databases, if neither its copy nor its log's mark had landed | The mark is sent beside the first batch. Without it, the batch may be of format 12, and have counted alone | Store the mark before the first batch is sent | `a_damaged_last_batch_of_format_12_is_named` shows the same refusal |
| The loss of a dead sequencer's last decision stops the databases that had a payment in flight | Batches say how far a term is stored, and `Sealed::expect` wants the last of those, though the one before lists all that was acknowledged | Claim only what two objects hold | The tests `a_lost_last_decision_is_named_...` expect this refusal |
