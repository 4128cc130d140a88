# A node that ran for a moment now and then kept its databases

**How it showed.** A node that ran for 0.1 s in every 10 was never replaced, and served nothing.

**The cause.** That is time enough for a heartbeat. Only a node could report its own stall, and its reports came too far apart.

**The fix.** Each node counts how much longer each peer has been silent than it has answered (`cluster/absence.rs`). At 14 s it tells the node that would
recover that peer's log, which gives the peer up once most uncordoned nodes have said so. The databases are back after 17 s. The node comes back uncordoned, so it may be
given databases again, and lose them again. This adds a notice to the peer format.

**The test.** The story `an_owner_stutters`.
