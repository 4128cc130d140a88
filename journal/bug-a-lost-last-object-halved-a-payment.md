# Losing one of a log's last batches, or a term's last decision, halved a payment with no error

Kind: bug. Area: committing. Status: fixed.

**How it showed.** Two nodes died just after a payment between them, and the bucket lost the batch with one prepare. The payer had paid, and the payee had nothing. If it lost the
decision instead, a log that had noted the commit kept it, and the other aborted it. Any other commit in a log's last 16 batches could be undone likewise.

**Cause.** A writer may die while its last positions are on their way, so recovery took every gap there for one that had never been filled. No object said otherwise, though their writers knew.

**Fix.** Whoever has heard that a position is stored says so in the next object that it writes anyway. Recovery gives XX001, with the key, if a gap contradicts that.

| Object | Now says | Which shows the loss of |
|---|---|---|
| A batch, a truncation point | Which positions of its own log were stored | An earlier batch |
| A decision | The same of each voter's log, as of its vote | A prepare, or an entry that one builds on |
| A batch, a truncation point | The log's last four terms, and how far each was stored | A decision. It also leads recovery to the decisions that speak of this log |
| A batch | The other logs that have its transactions' prepares | A decision of which only they had heard |

The first batch to name a term is sent together with a second, or the lost one could be the only one to lead there. Having the vote wait for both
made a slow node's first payment miss its time in 3 seeds of 200. Recovery reads the other voters' last batches and points
only for an abort that rests on a sealed term, and seals none of them. A lost decision [keeps out only the databases of its payments](bug-a-damaged-decision-is-not-named.md).

**Why a sound bucket never looks so.** Each claim rests on a create that succeeded, and stays true whoever is fenced later. A batch is deleted only after a newer truncation point, and
recovery calls it lost only if it then finds none. Only objects before a term's last are deleted, and a sealed term can store nothing later. What cannot be read is no evidence.

**Cost.** No request for each commit. One more batch for each log and term, and at most one for each snapshot on an idle node. About 60 bytes in a batch, and 14 for each voter in a decision.
Recovering a log takes a LIST and a GET for each of its terms, and two of each for each log that shares an unnoted payment, beside its other requests.
The stored format is now 10 and the peer format 18. Format 9 is read with these fields empty, and the first new node marks the bucket so that earlier builds refuse it.

**What nothing can show.** Take a commit whose batch is stored and acknowledged, after which its node dies. Lose that batch, and the bucket is byte for byte what it would be had the node
died before the PUT arrived. Recovery must serve in the second case, so it does in the first. The same holds of a decision that no log has heard of. Only a second write before every
acknowledgment would tell them apart, and keeping a second copy is the bucket's own job. The next batch closes this window, and compaction does within two seconds.

Such a loss undoes whole transactions, but for four coincidences. Of the two batches that first name a term, one is lost and the other never arrives.
A snapshot holds one side of a payment, and its node dies before the batch that is sent beside it arrives. A voter
that is alive has heard of the commit, and has written nothing by the time that the other's log is recovered. Or a prepare is lost, and its log recovered, before its decision is stored.
[A later fix](bug-a-lost-object-still-halved-a-payment.md) closes those, and has the vote wait for both batches after all. [Another](bug-one-copy-of-a-decision-was-not-enough.md) stores each decision twice.

**Tests.** `a_lost_batch_is_named_if_the_next_had_seen_it_stored`, `a_lost_prepare_is_named_by_its_decision` and `a_lost_last_decision_is_named_if_another_log_has_heard_of_it`.
`the_bucket_loses_one_object` now loses the last objects too, and counts the money. `whichever_object_is_lost_or_damaged_a_database_is_right_or_names_it_and_can_be_dropped` tries
every object of one bucket. The `known_bug_a_lost_last_` tests show what is left.
