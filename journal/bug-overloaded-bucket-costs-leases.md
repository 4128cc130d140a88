# One overloaded server of the bucket cost healthy nodes their leases

**How it showed.** With one of four servers short of connections, 4 to 10 of 12 nodes were replaced, and their takeovers fed the overload.

**The cause.** A judge looked only at itself, and one that happened to hold a connection was prompt.

**The fix.** A node tells all its peers of a stall, with a new notice in the peer format. Nobody judges while three or more other nodes, and over a third, have stalled in the
last 16 s. No lease is now lost there. The cost is that so many nodes that really are sick at once keep their databases. With fewer than five nodes, nothing changes.

**The test.** The story `the_bucket_is_slow_for_most_nodes`.
