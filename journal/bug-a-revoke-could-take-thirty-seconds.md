# A revoke could take 30 s

Kind: bug. Area: security. Status: fixed.

The simulator found it, and [its story was changed to let it pass](bug-the-judge-hid-a-mistake.md). An independent test of a3d88760, run by a model, counted that as a hidden bug.

## Cause

While the roles cannot be read, a node goes on with its copy, so that one database's outage does not stop all the others. It did so if it reached half of the cluster. But the copy may lack the owner's last change,
and each of two nodes is half. In a cluster of two that was cut apart, a revoked role still wrote after 4 s in each of the 49 runs that got that far.

## Options

| Option | Why not |
|---|---|
| Ask for more than half, or count nodes that have gone | An owner that dies just after a revoke still leaves a majority with the old copy. And two nodes would stop whenever one paused |
| Never go on with the copy | Every merchant's role would stop for each takeover of the roles |
| Acknowledge a revoke once every node has it | Any silent node would hold up each revoke for 25 s |
| A mark in the bucket | Chosen. The bucket is the one thing that both sides of a cut can ask |

## Fix

After a commit that takes a right away or stores a setting, the session reads the roles' generation and stores `cluster/revocation/<generation>`, and only then answers. It deletes earlier marks in the background.
A node that cannot read the roles lists the marks after its own generation, once in 4 s, and goes on only if there is none. If the session cannot store its mark it answers after 25 s, when every older copy has lapsed.
The marks are part of format 13. Before that, a node goes by its peers as it did.

`a_revoke_reaches_half_of_a_cluster` is new. `a_revoke_reaches_nodes_that_are_all_cut_apart` discards no run any more, and all three stories check the error, or the table if the connection was closed.

## Cost

Such a change takes two more round trips to the bucket, and three more requests besides that read. Grants and new roles pay nothing, and nor does any other transaction.
A node that has missed a change when the roles' owner fails refuses its merchants' roles until the takeover.
