# A node that ran for a moment now and then kept its databases

Kind: bug. Area: failover. Status: fixed.

**How it showed.** A node that ran for 0.1 s in every 10 was never replaced, and served nothing.

**The cause.** That is time enough for a heartbeat. Only a node could report its own stall, and its reports came too far apart.

**The fix.** Each node counts how much longer each peer has been silent than it has answered (`cluster/absence.rs`). At 14 s it tells the node that would
recover that peer's log, which gives the peer up once most uncordoned nodes have said so. The databases are back after 17 s. The node comes back uncordoned, so it may be
given databases again, and lose them again. This adds a notice to the peer format.

**The test.** The story `an_owner_stutters`.

## Three cases that this missed

**How they showed.** A node that stuttered while it left kept its databases for 37 s. If half of the nodes stuttered, none was replaced. And `storm_of_sick_nodes` found that pauses of 1 to 3 s
were never enough, and that such nodes then replaced the one healthy node for its slow links.

**The cause.** Silence does not say whose fault it is, so it took a majority, and a cordoned node was excused. A short pause hardly counts as silence at all.

**The fix.** A node that wakes from a pause of half a second tells its peers how much more time it has lately lost than it has run (`rpc/pauses.rs`). Any peer that runs steadily then gives it up
by itself, at 14 s of silence or at 9 s lost. No pause counts for over 7 s, so one pause or one jump of the clock is not enough. Such a node judges nobody, is on neither side of a split,
and comes back cordoned until it has run for 8 s. That is one more notice in the peer format.

**The tests.** `a_node_stutters_while_it_leaves`, `half_of_the_nodes_stutter` and `an_owner_is_paused_for_two_seconds_at_a_time`.

## A node whose clock stops with it

**How it showed.** Among four nodes, one to three froze with their clocks for 0.6 to 9.6 s at a time, and ran for 0.03 to 1.5 s between. Clients waited too long in 13 seeds of 300: once for 20 s under one such node,
and otherwise for 30 s under two or three.

**The causes.** Such a node cannot say that it was paused, and pauses of a second hardly count as silence, so it is left to its lease. Its heartbeats come late but do come, and each renews that.
It then comes back uncordoned, and is given the databases of the next to go.

**The fix.** Each answer to a ping says what the node's monotonic clock reads (`cluster/freezes.rs`). If it kept a peer waiting, and its clock has missed that time, the peer counts the time as lost and tells it so.
From there it is treated like a node that says that it was paused: it is given up at 9 s lost, judges nobody, and comes back cordoned. It takes four seconds of running to make up for one of freezing. With one for one, 7 seeds of 640
still failed, under nodes that ran for a third of the time. A peer whose own clock races would see the same over a slow link, so the bucket's clock has to agree. No safety rule rests on any of this.

With two of four nodes freezing, a healthy one took its own links for slow, and in 2 seeds of 1,000 the other replaced it. A node now reports no slow links that pauses of its peers explain.

**What we did not build.** A node could compare the bucket's dates of its own heartbeats with its clock. But one that runs for a sixteenth of the time sends a heartbeat once a minute, so it would learn too late.

**What it cost.** One more field and one more notice in the peer format.

**The tests.** Without the fix, `an_owner_keeps_freezing_with_its_clock` fails 60 seeds of 60, and `several_nodes_keep_freezing_with_their_clocks` 5 of 60. Without the bucket's clock,
`a_racing_clock_takes_no_slow_link_for_a_freeze` fails 60 of 60.
