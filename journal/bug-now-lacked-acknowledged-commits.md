# `SELECT now()` named a moment that lacked acknowledged commits

Kind: bug. Area: history. Status: fixed.

**How it showed.** A node whose clock was 5 s fast acknowledged a write and was killed. `SELECT now()` on a peer answered at once, and that moment lacked the write for good.
A node that was cut off from both its peers and the bucket went on taking logins, and told the time from a clock that had stopped.

**The cause.** `Timekeeper::agree` left out any peer that did not answer, never read the logs of the dead, and did not ask whether its own node was fit to answer.
`Isolation` took silent peers for dead unless it could see their heartbeats move, which a node without the bucket cannot.

**The fix.** The time is told only when every peer that may hold a shard has answered, every dead node's log has been recovered, and our own lease is running. Otherwise it is
refused with 40001 after 2 s. `query` and `backup` take their moments there, and retry. A node whose lease has run out assumes the worst of its silent peers, and so closes its door.

**The cost.** `SELECT now()` by itself fails while any node is silent: for about 15 s when one is paused, and not at all when one is killed. Statements that name a table are not affected.

**Tests.** The stories `the_time_is_asked_as_the_fastest_node_fails` and `a_node_is_cut_off_from_everything`, and the mistakes `now-without-the-silent` and `now-without-the-dead`.
