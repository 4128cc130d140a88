# No node writes format 12

Kind: decision. Area: release. Status: current.

0.2.0 wrote format 12 until `upgrade --finish`, also after it had converted a bucket of formats 9 to 11. A batch of that format has no second copy, so one lost object could undo commits, and nothing said so.
Some twenty places also chose between the two formats.

| Option | |
|---|---|
| An alarm while the format is 12 | It warns of the loss and does not prevent it |
| Raise the format beside running nodes of 0.2.0 | That finishes an upgrade which their operator has not finished |
| Go straight to 14 | 0.2.0 could not come back |
| **Wait until no node writes 12, then raise it to 13** | It is the rule that formats 9 to 11 already had |

A node that seems stopped may be paused. So we first store the bar that `upgrade --finish` would, which such a node sees within seconds of waking. Until then it is any zombie: its leases are taken by sealing its log, and
a batch still counts only once its position's own key is stored, since a successor of format 12 seals no copies.

Three tests made data of format 12 with the build under test. They now open a sample that 0.2.0 stored in that format.
