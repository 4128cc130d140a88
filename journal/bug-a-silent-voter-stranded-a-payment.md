# A silent voter stranded a payment after an overload

Kind: bug. Area: failover. Status: fixed.

**Found by** `a_stall_after_an_overload_is_no_longer_than_any_other`, once a change to the start of a log had dealt it new draws. In four seeds of about 600, a node was paused just after an overload, and others' payments waited for up to 1.6 s, of 1, until it was replaced.

**Cause,** inferred from the code and the times. A proposal whose dependency has aborted is never listed. Only the voter that named the dependency knows that, and it was the paused node. So the payment had to expire, and an overload lengthens that deadline to 6 s.

**Fix.** While the deadline is lengthened, a late payment also expires if one of its voters is unresponsive. One that is listed still commits.

**Cost.** None while all voters answer.
