# When one of two nodes could not dial the other, often neither gave way

Kind: bug. Area: failover. Status: fixed.

**How it showed.** Half the time, both nodes went on taking clients, and no payment between them committed.

**The cause.** Only the caller saw two sides. They were equal, so it gave way only if its id was the lower.

**The fix.** Of equal sides, a node gives way if the other side has been out of its reach for 5 s and still pings it, since that side sees no split.

**The test.** The story `one_of_two_nodes_cannot_dial_the_other`.
