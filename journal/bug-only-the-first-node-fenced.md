# Only the first node in line tried to fence an old primary

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test, run by a model.

The regions were cut apart, but for one node that was not first in line. 40 s after `promote --force`, one key was paid on both clusters.

The first in line now tells all others to look too, whenever its own look fails or takes over 3 s. Each then does for 10 s. One that finds a fence under way waits up to 0.1 s for each node of its cluster, so that few seal the same logs at once.

To have every node look all the time would cost each a LIST every 3 s, in every cluster, standby or not. This costs nothing while the first in line can do the work. While it cannot, each node makes about one more request a second.
That lasts for good if no node has rights on the other bucket, or a standby's bucket has been deleted and its note under `cluster/standbys/` has not.

The story is `any_node_fences_the_old_primary`, with the mistake `only-the-first-fences`, which the model has too. It takes format 15.
