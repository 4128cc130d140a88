# While the bucket's clock stood still, two vanished nodes kept their databases for two minutes

Kind: bug. Area: failover. Status: fixed.

**How it showed.** In the simulator, with two nodes of three paused. It came with [the cure for a racing clock](bug-one-node-fences-all-the-others.md).

**The cause.** A heartbeat expired only once the bucket dated it 6 s from the observer's own. One silent node was still given up on the word of most of its peers, but one survivor of three is no majority.

**The fix.** A node's own clock is enough if the date of its own heartbeat has stood still for a lease too, the peer has been silent for as long, and the node is not cordoned.
Without the first of those, a node that was cut off with a clock at five times the rate gave up both of its peers. One that is cut off at about fifteen times the rate still can.

**The test.** The story `two_nodes_vanish_while_the_buckets_clock_stands`.
