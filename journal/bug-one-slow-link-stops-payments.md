# One slow link stopped payments

Kind: bug. Area: failover. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. One link between two of four nodes took 0.6 s each way. Some payments were refused for as long as that lasted, even between nodes whose own link was sound. A full cut of the same link costs 5 s.

**Cause.** A peer is reached through a third node only while dialing it fails. Patience with a peer ends at 1 s (`rpc/link.rs`), and this link's round trip is 1.2 s.
So the peer counts as unresponsive whenever something is asked of it, and never as out of reach. Its other observers are content, so nobody is replaced.

**Fix.** While a link's pings take over 0.3 s, a node times a ping through a third node, and one on a new direct connection. If the relay is twice as quick three times in a row, the link moves there,
and it moves back once that has failed three times: `rpc/detour.rs`. The judge is unchanged. A node whose links are all slow finds no quicker way, and is replaced as before.

Simply hanging up on a slow link would have cut such a node off, and every node of a cluster whose peers are all distant.

**Cost.** Each move fails the calls that are under way, so some clients get 40001 or 40003. A detour costs two new connections a second. A node looks for only one at a time, since in an overload every link is slow.

**Tests.** `payments_go_round_one_slow_link`, which showed the bug, and `payments_go_on_beside_a_link_of_any_latency`, from 50 ms to 4 s each way. Both are in `sim/tests/stalls.rs`.
