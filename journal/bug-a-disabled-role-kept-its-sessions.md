# A disabled role kept its sessions on a node that could not read the roles

Kind: bug. Area: security. Status: fixed.

It was listed as a limit, and an independent reading of a3d88760, by a model, called it a broken promise.

**Cause.** Such a node refused new requests, but ended a session only when it read that its role had changed. So running statements, listeners and locks stayed for as long as the fault did.

**Fix.** Once its copy has lapsed, after 25 s, the node looks for a later mark of a revoke in the bucket. A mark does not say whose it is, so it then ends the sessions of all roles but `postgres`.
It does not do so sooner, or a takeover of the roles just after a revoke would end every session in the cluster.

**Cost.** Innocent roles lose sessions whose requests were being refused already. Marks need format 13, and a node that cannot read the bucket either learns of none.

**Test.** `a_node_that_cannot_read_a_revoke_ends_its_roles_sessions`.
