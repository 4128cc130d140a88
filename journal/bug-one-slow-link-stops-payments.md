# One slow link stops payments

Kind: bug. Area: failover. Status: open.

**Found by** an independent test of a3d88760, run by a model. One link between two of four nodes took 0.6 s each way. Some payments were refused for as long as that lasted, even between nodes whose own link was sound. A full cut of the same link costs 5 s.

**Cause, from reading.** A peer is reached through a third node only while dialing it fails. Patience with a peer ends at 1 s (`rpc/link.rs`), and this link's round trip is 1.2 s.
So the peer counts as unresponsive whenever something is asked of it, and never as out of reach. Its other observers are content, so nobody is replaced.

**No fix has been tried.** The next step is to hang up on a direct connection whose round trip stays above that patience, and dial through a relay, keeping the relay only if it is quicker. When all of a node's links are slow, a relay is slower still, and the judge's verdict on that node must not be delayed.

**Test.** `known_bug_one_slow_link_stops_payments`, in `sim/tests/stalls.rs`.
