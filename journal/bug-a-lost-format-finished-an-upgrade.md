# A lost `cluster/format` finished an upgrade

Kind: bug. Area: operations. Status: fixed.

An independent test of the tools, run by a model, deleted that object under a3d88760, and upgraded one node. The node stored format 13. The two releases refused each other, and the older could not come back.

A node took any bucket without that object for a new cluster.

It now reads the heartbeats first, and stores the newest format that any of them is in. No node writes a format before its cluster has it. This costs a starting node one more GET, beside others.
`cluster/key` would not do as evidence, since it keeps the format in which it was made. A bucket that no node has served, such as a backup, still gets the node's own format.

The test is `a_lost_format_is_stored_again_as_it_was`.

An independent test of this fix, run by a model, lost the object after `--finish` on a stopped cluster, which then went back to format 12. A node that finds the bar finishes the upgrade again: `a_lost_format_does_not_undo_an_upgrade_that_no_node_has_seen`.
