# One lost object silently undid commits, though another showed the loss

Kind: bug. Area: storage. Status: fixed.

**How it showed.** The bucket lost one object of a stopped cluster: a database's newest manifest or newest lease, a truncation point, a batch (even an empty one),
or a retention record. New nodes then served old rows, or no database, and `verify` often passed. A decision that was cut to 18 bytes passed for a seal.

**Cause.** Recovery took a listing for all that there had ever been, and never compared it with what the objects that it had read say.

**Fix.** It now compares, and gives XX001 with the key, or with the folder where nothing gives the key. `verify` runs the same code.

| Lost | What shows it | Why a sound bucket never looks so |
|---|---|---|
| The newest manifest | A truncation point names it. A collected log's last point says that its shards have snapshots of a later epoch | The listing is made after the point is read, and only older manifests are deleted |
| A lease | A manifest of its epoch, or the shard's new *witness*, which repeats whom its last leases name | Both are written after the lease, and no lease is deleted |
| A batch | Another lies a window or more beyond it, or a later entry says that its version had settled | A writer never runs so far past a gap. It deletes only after a newer point, and we look for that |
| A truncation point | The same gap, or segments of a log that has no first position | The same |
| A sealed term's last decision | A seal lies further on than any sealer reaches | A second listing must agree with the first |
| A retention record | Later ones. Nodes now list them, and go by the newest | |

Whatever has the size of a seal, and is not the sealer's own, is now read too.

Without the witness, only the lost lease's holder's log shows the loss. To look there, every takeover would have to wait for the logs of all dead nodes, and
would still miss a holder that is alive.

**Cost.** Opening a database takes one more GET, in the same round trip, and one PUT in the background. Each name keeps one more small object. Reading the retention
is a LIST and not a GET, and changing it takes a LIST too. A truncation point lists all its writer's databases and not the first 10,000, at about ten bytes each.
No object changes its format, and older buckets stay readable: a database gets its witness when it is next opened.

**What this left.** A log's last 16 batches and a term's last decision, which are in [a later fix](bug-a-lost-last-object-halved-a-payment.md), and
[the newest lease and retention record](bug-a-lost-lease-or-retention-record-went-unmissed.md). That also replaced the witness that is described here.

**Tests.** `sim/tests/lost_objects.rs` has one for each loss. The story `the_bucket_loses_one_object` loses objects of every kind
after a crash under load. `commit/log.rs` and `a_lost_record_does_not_hide_the_later_ones` have the rest.
