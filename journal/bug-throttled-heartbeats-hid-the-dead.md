# Throttled heartbeats hid the dead, and condemned the living

Kind: bug. Area: failover. Status: fixed.

**Found by** a review of the guarantees, by a model. One sentence said that a node is always replaced after 15 s without a heartbeat, and another that nodes serve on while theirs are throttled. New stories showed that neither held.

| While `nodes/` was throttled | What happened | Story |
|---|---|---|
| Half or more of the nodes vanished | The survivor took them for the larger side of a split, gave way, and could not join again. 16 seeds of 16 | `most_nodes_vanish_while_the_heartbeats_are_throttled` |
| The cluster split | Neither side had every database after 30 s. 6 seeds of 16 | `a_cluster_splits_while_the_heartbeats_are_throttled` |
| Only one node's were | It was replaced, though it served well. Storms showed this when the bucket failed many requests | `one_nodes_heartbeats_are_throttled` |

**Cause.** The heartbeat was the only evidence that a node reaches the bucket.

**Fix.** A node whose heartbeat or listing is overdue writes to its log every 1.4 s, and tells its peers, who count that as a heartbeat. The telling needs format 13.

That write also shows the node that nobody has sealed its log. So it need not give way to a side that may be dead: a living one would replace it.
The larger side convicts after 12 s, and the smaller after 16, each only within 3 s of such a write. A node that cannot write its log either gives way, as before.

**Cost.** Two PUTs for each idle node every 1.4 s, only while the fault lasts. Nothing is on a transaction's path.
If three sides all go second, they seal each other and [cannot rejoin](bug-a-part-of-the-bucket-answers-nobody.md#the-heartbeats). Before, they all gave way.
