# One node behind a firewall, or with a racing clock, fenced all the others

Kind: bug. Area: failover. Status: fixed.

**How it showed.** A node whose calls were refused had three healthy peers fenced 80 times in 40 s. A clock at five times the rate did the same.

**The cause.** One refusal was taken for proof of death, and a lease was measured on the observer's clock alone.

**The fix.** After a refusal, a node tries to reach the peer through a third (`rpc/witness.rs`), which adds a few round trips to noticing a crash. With no third node in
reach, it gives the peer 2.5 s to call, and then checks that it has not been given up itself. So a lone survivor of several crashes, or the first node to start after them, waits 2.5 s longer.
A node's own predecessor is believed dead at once. The only peer of a pair, if it has answered before, gets 200 ms to call again, which each crash in a pair now costs.
The node that cannot dial then gives way, as in any one-way cut. Among three or more, a node that refuses all its peers' calls still passes for dead.

A heartbeat expires only if the bucket also dates it 6 s apart from the observer's own, or else after two minutes, or [if the bucket's clock has stopped](bug-a-stopped-bucket-clock-kept-dead-nodes.md).

**The test.** The stories `one_nodes_calls_are_refused`, `a_firewall_comes_between_a_pair` and `one_nodes_clock_races`.
