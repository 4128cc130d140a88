# Healthy nodes are replaced, and storms only count it

Kind: bug. Area: failover. Status: open.

**Found by** the simulator. In 101,000 fresh seeds of the long storms, 73 nodes lost their lease though no fault was aimed at them. That was 10 in 1,344 seeds of `storm_of_lasting_faults`, and 18 in 31,360 of `storm`.
No answer was wrong. [Some causes are known](over-in-three-seconds.md#healthy-nodes-that-are-still-replaced). These seeds were not traced, and no fix has been tried.

One more cause turned up in `a_storm_is_fed`. A session stopped polling its read of the feed while it waited for something else, and that read was in the middle of a GET. The watchdog saw a request that had stalled for 23 s, the observers did better, and the node was replaced twice.
Any future that is kept and not polled can do the same, since the watchdog cannot tell a request that has no answer from one whose answer nobody has taken.

**Test.** `known_bug_a_healthy_node_is_replaced`, in `sim/tests/stalls.rs`, sweeps until it finds one.
