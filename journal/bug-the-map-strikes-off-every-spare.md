# The map strikes off owners until no spare is left, and then keeps the late ones

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** [On 200 nodes over 4 TB](where-the-time-goes.md), whose hosts withheld a fifth of their processors, the map struck off 156 nodes in seven minutes, with 89 maps for lateness in all. Each moved groups to cold caches.
The 40 owners were then on 19 machines. Some of those became starved and kept their databases, the queue grew without end, and the p99 reached 30 s. Nothing was lost.

**The cause.** The data asks for 40 owners, so each that is struck off is replaced by a spare. A spare looks steady because it is idle, and is struck off in its turn once it has work.
A node is out for ten minutes, but a machine's lateness changes by the minute. When the spares are gone, the 40 are a floor, and nobody more can be struck off.

**Why no test saw it.** The planner's cases and the stories have a few late nodes that stay late. On sixteen machines there were no spares, and the data fitted in memory.

**What has been done.** [A node that has recovered now comes back](the-map-against-hashing.md), and takes a late owner's place before a spare does. On 64 nodes with 40 owners, at most 11 were struck off at once, where all 24 spares had been.
[Asking for only 16 owners](where-the-time-goes.md#what-failed) had not helped.

That still left databases moving whenever a host stalled: an independent test of e8630075, run by a model, saw each group move up to 3.5 times in ten minutes on 56 processes.

**The fix.** No rule counted what a move costs. [Moves to cold caches now have a budget](a-price-for-every-move.md), and wait until a spell of stalls has had time to pass.

**The tests.** `no_weather_moves_more_to_cold_caches_than_the_budget` and `stalls_that_wander_move_nothing_to_cold_caches`.

**What is left.** Where data is in memory, groups still follow the stalls, and from 180,000 tx/s locks can jam after a move. [The 4 TB](month-end-beside-a-probe.md) have been run again, and no group moved, but those hosts were steady.
