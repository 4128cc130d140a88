# One overloaded server of the bucket cost healthy nodes their leases

**How it showed.** With one of four servers short of connections, 4 to 10 of 12 nodes were replaced, and their takeovers fed the overload.

**The cause.** A judge looked only at itself, and one that happened to hold a connection was prompt.

**The fix.** A node tells all its peers of a stall, with a new notice in the peer format. Nobody judges while three or more other nodes, and over a third, have stalled in the
last 16 s. **That is not a full cure:** one run of that case then lost no lease, and another lost six.
An overload that starves only a third of the nodes at a time passes this rule. The cost is that so many nodes that really are sick at once keep their databases. With fewer than five nodes, nothing changes.

**The test.** The story `the_bucket_is_slow_for_most_nodes`. What is left: `known_bug_an_overload_that_moves_from_node_to_node_costs_leases`.
