# The ends of a line of nodes could not reach each other

Kind: bug. Area: failover. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. Four nodes each reached only their neighbours. The two ends took clients, and refused them each other's databases for as long as that lasted.

**Cause.** A relay had to reach both nodes directly. Only one observer missed each end, so the judge replaced neither.

**Fix,** in `rpc/relay.rs`. A caller may ask any node that it reaches to relay, by the route that it already has to that node. It tries three routes at once, and takes the first that answers.
No route names a node twice, and the relays do nothing new, so the last release serves as one.

**Cost.** A relay takes one more handshake to set up, and a node that is out of reach is looked for on three routes in place of one.

**Test.** `four_nodes_are_linked_in_a_line`, which failed in 14 seeds of 16.
