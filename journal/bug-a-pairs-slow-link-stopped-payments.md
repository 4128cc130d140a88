# In a cluster of two, one slow link could stop payments for as long as it lasted

Kind: bug. Area: failover. Status: fixed.

**How it showed.** The guarantees once made an exception for this. It had been taken out, but no test held the promise there: the simulator excuses both sides of an even split.
In a new story, neither node committed a payment for 20 s in 22 seeds of 400, all with a round trip of 1.15 to 2.6 s.

**The cause.** A node is replaced only by a peer that does much better, and the one link of a pair is as slow for both. Only a slower link counts as a split.

**The fix.** If a pair's round trip stays at 0.8 s or more for the whole of a stall, the node with the higher id replaces the other, as it would in a split. It must itself be running steadily, and have
no slow request to the bucket (`cluster/watchdog.rs`). The other comes back cordoned until the link is twice as fast.

**What it costs.** Two nodes cannot tell whose fault it is. If their processors are so far behind that a ping takes 0.8 s for 8 s on end, one is left with all the databases. Larger clusters are not affected.

**The test.** The story `the_one_link_of_a_pair_is_slow`, which now fails in none of 600 seeds.
