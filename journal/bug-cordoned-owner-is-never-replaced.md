# A cordoned owner hung in a handover, and was never replaced

Kind: bug. Area: failover. Status: fixed.

**How it showed.** A node that had been replaced for failing uploads claimed a database while no other node ran. When the others were back, the database was out for good.

**The cause.** It watched for no new stall until it had got over the old one. And a handover stopped serving, and then waited for its snapshot without any limit.

**The fix.** A cordoned node watches as soon as it has a shard. A handover waits 10 s for its snapshot, and then serves again, and none begins while an earlier
snapshot is stuck. So on a very slow bucket a handover may take more than one try.

**The test.** The stories `a_cordoned_node_is_left_with_the_databases` and `a_handover_cannot_store_its_snapshot`.
