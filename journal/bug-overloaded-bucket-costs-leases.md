# One overloaded server of the bucket cost healthy nodes their leases

Kind: bug. Area: failover. Status: fixed.

**How it showed.** With one of four servers short of connections, 4 to 10 of 12 nodes were replaced, and their takeovers fed the overload.

**The cause.** A judge looked only at itself, and one that happened to hold a connection was prompt.

**The fix.** A node tells all its peers of a stall, with a new notice in the peer format. Nobody judges while three or more other nodes, and over a third, have stalled in the
last 10 s. (With 16 s, a node that stayed stuck after an outage of the bucket was replaced too late.) The cost is that so many nodes that really are sick at once keep their databases.

That alone lost no lease in one run, and six in another, since it does nothing until enough nodes have stalled. So there are two more rules.

- If two other nodes have stalled, a node is replaced only 14 s after its first report, and not 4. Three nodes that really are sick at once are therefore replaced 10 s later.
- If any other has, the judge ends by sending 24 small trials at once, of which over a third must be prompt. One that merely holds a connection or two fails that, and starts again.

**The tests.** `the_bucket_is_slow_for_most_nodes`, `an_overload_moves_from_node_to_node`, `an_owner_stays_stuck_after_an_outage` and `a_server_of_the_bucket_runs_out_of_connections`.
