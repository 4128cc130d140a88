# A handover stopped a group for as long as one member's upload took

Kind: bug. Area: ownership. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. One node of two was restarted while a merchant loaded 80 MB over a narrow link. Another merchant of the same group had no answer for 40 s. There was no fault.

**Cause.** A handover stopped serving the whole group, and then waited for each member's last write to settle. Each of its five waits had a limit of its own, and that for an upload is ten times what its bytes would take on the narrowest link.

**Fix,** in `shard/handover.rs`. It waits for an upload that is under way while it still serves. From the moment that it stops serving, all its steps share one deadline, after which it is called off:

| The group moves because | The deadline |
|---|---|
| Nodes have joined, or this one is strained | 2 s, or eight round trips on a slow bucket. It is not tried again for 10 s, and each later try has twice as long, up to 10 s |
| This node is leaving | 10 s, since the alternative is a takeover that ends the load |
| Its log is on a slow server | 70 s. The group is out already |

**What the first fix got wrong.** Every try had the same 2 s. An independent test, run by a model, slowed the manifests to 2.5 s, and each group that was due to move then stopped for 2 s in every 12, and never moved.

**Cost.** A group that is being loaded over a narrow link stays where it is until there is a gap in the load.

**What the second got wrong.** If an upload began between the check and the stop, the group paused until the deadline. Under a load with no gaps, a leaving node stopped a neighbour for 6 s.
Now, after half a second, only the database that is uploading stays stopped, and the rest serve until it has finished. `a_leaving_node_stops_no_neighbour_of_a_load` failed in all 16 seeds before.

**Test.** The story `a_handover_does_not_wait_for_a_neighbours_upload`, which failed in 17 seeds of 30, and `a_group_moves_though_its_manifests_are_slow`, which failed in all 30.
