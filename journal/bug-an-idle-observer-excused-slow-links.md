# An idle observer excused a peer's slow links

Kind: bug. Area: failover. Status: fixed.

Found by the simulator, in seed 2362 of `storm_of_lasting_faults`.

**How it showed.** Of three nodes, one had had a slow path to the bucket until four seconds before. Another's links then gained 348 ms each way. It was not replaced, and a payment waited for 20 s.

**Cause.** An observer counts a ping as late after four of the bucket's round trips, or 1.5 s at most. That estimate stays high for a hundred requests, and the node that had recovered made few. So only one of the two observers found the third node late.

**The fix.** Observers go by the present round trip, as the vote deadline does. That seed now passes, with the same faults. It has no story of its own yet.
