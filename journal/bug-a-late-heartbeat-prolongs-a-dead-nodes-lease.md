# A heartbeat that lands late prolongs a dead node's lease

Kind: bug. Area: failover. Status: fixed.

**How it showed.** In seeds 2003091 and 2081583 of `storm`, one of two nodes vanished, and its databases were out for over 30 s. No commit was lost.
The second seed also reports a database as unreadable: a run that has missed its limit leaves the vanished machine cut off, and the node that is started there to read back answers 57P03.

**The cause.** The node had sent a heartbeat before it died, and the bucket stored that 7 s, or 13.5 s, after its death. The survivor cannot tell this from a node that lives behind a partition, and has no third node to ask.

1. It counts the peer as beyond its reach, loses the tie between two equal sides, and ends its own log (`cluster/isolation.rs`).
2. Its next incarnation has not seen that heartbeat stand still, so it counts the lease's 15 s from its own start.

**The test.** `known_bug_a_stall_follows_a_late_heartbeat` replays the first seed, so a change that deals new seeds must find another.

**Not tried.** We found it too late to change these rules safely. A node could wait for a second heartbeat before it believes in a partition, which would make real ones about 4 s longer. It could also hand what it has seen to its next incarnation.
Neither bounds the outage, since a heartbeat can land later still.

**The fix,** later, was the first of those, together with [the judge](one-judge.md), which replaces a node that has been silent for 14 s whatever its heartbeat does. That does bound the outage.
The story `the_last_heartbeat_of_a_pair_lands_late` has replaced the test of one seed.
