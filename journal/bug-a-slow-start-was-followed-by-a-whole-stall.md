# A node that restarted on a slow path kept its databases out for over 20 s

Kind: bug. Area: failover. Status: fixed.

**How it showed.** In one storm of lasting faults in a few thousand, a node was restarted while its requests took 6 s.

**Cause.** It had its predecessor's port, so nothing showed that one to be dead until the newcomer had joined, 12 s later. The newcomer was then home to the same databases,
and the 8 s of a stall began only then.

**Fix.** A node that took over 4 s to join reports that as a stall at once. Its peers judge it as ever, 4 s sooner. It costs a few listings after such a start.

**Test.** `a_node_restarts_on_a_slow_path`.
