# A node that ran for a moment now and then kept its databases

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
and comes back cordoned until it has run for 8 s. That is one more notice in the peer format. A node whose clock stops with it cannot tell, and is left to the majority and to its lease.

**The tests.** `a_node_stutters_while_it_leaves`, `half_of_the_nodes_stutter` and `an_owner_is_paused_for_two_seconds_at_a_time`.

## A node whose clock stops with it

**This is open.** Among four nodes, one to three froze with their clocks for 0.6 to 9.6 s at a time, and ran for 0.03 to 1.5 s between. Clients waited too long in 13 seeds of 300: once for 20 s under one such node,
and otherwise for 30 s under two or three.

**The causes.** Such a node cannot say that it was paused, and pauses of a second hardly count as silence, so it is left to its lease. Its heartbeats come late but do come, and each renews that.
It then comes back uncordoned, and is given the databases of the next to go.

**What is left to try.** No fix has been built. A node could compare the bucket's dates of its own heartbeats with its clock, count the difference as time lost, and so be treated like any other that is paused.
That trusts the bucket's clock, which may jump too. Cordoning every node that was given up would cure only the second cause, and would slow the return from every single pause.

**The test.** `known_bug_a_node_that_keeps_freezing_with_its_clock_is_replaced_late`.
