# The map places groups by load and lateness, and orders the busiest locks

Kind: decision. Area: ownership. Status: current.

**The problem.** Sixteen separate machines missed 250 ms at 60,000 tx/s with two thirds of their cores idle. Payments build on each other, so all wait for the owner whose host withholds the most.
The judge replaces only a node that limps, and load moved by a rule at each node that knew nothing of [the map](the-map-of-owners.md).

## What was built

`planner::plan` has six rules, and each map follows from the first that applies. [The manual](../docs/deploy.md#owners-and-spares) has their thresholds. `strain.rs`, the pings that asked for loads, and the handover "for load" are gone.

| Question | Options | Chosen, and why |
|---|---|---|
| What lateness is | Late timers; the longest stall in each second; the share of time lost | The share, over stalls of 4 ms or more on every serving thread. See below |
| A thread's own long task | A stall, or not | Not. Its processor time is subtracted, or the owner of the busiest database would be struck off, and then its heir |
| Late beside whom | A fixed limit; all nodes; the other owners | The other owners, at the end of their steadiest third. Idle spares always look steady, so owners would be exchanged for them without end |
| A late owner's place | Goes to a spare, or to nobody | To nobody, unless the load needs it. An exchange moves twice as many groups, half of them to a cold cache |
| Who moves the sequencer | Each node, by its map; the writer, once | The writer. Nodes on different maps would begin terms in turn |
| The order of locks | A list that overrules heat; a finer heat within the coarse one | The finer heat. A list is wrong for seconds when a quiet database becomes the busiest, which is when the order matters most |
| Its keys | Names, or groups | Groups. The map then holds no name that would have to be erased, and two busy databases in one group fall back on heat |
| A map in a small cluster | Lists the owners, or only the late | Only the late, until there are spares. Otherwise a map that was written for the order would keep a new node from owning |
| Which groups move for load | The heaviest; all but the heaviest, heavy ones first | The second. [Moving the busiest database](moving-for-load.md) made the largest spikes |

Deadlock needs no new argument. A waiter compares its locks with the rank that the holder believed in, whichever map either has: `rpc/place.rs`.

## What went wrong

- The first measure was the longest stall in each second, with a limit of 40 ms. A probe of twelve virtual machines then showed that hosts withhold one processor at a time, for 4 to 20 ms. The worst machine had one stall over 40 ms in 90 s, and 3,891 over 4 ms.
  The time lost in each second told them apart by a hundred times, and steadily: 0.1 ms on the best four, 1 to 10 on most, and 15 to 50 on the worst.
- Three nodes on one overloaded machine struck off the busiest, in `a_new_node_takes_its_share_unasked`. The kernel keeps a thread that has run much waiting longer, so the new, idle node looked three times as steady.
  We then compared neighbours by the lookout thread alone, which does as little in one process as in another. With 90 runnable threads on 32 cores, that still struck off four of eight: a sleeper stays on its processor, and some processors are far more crowded.
  No such wait in a probe was over 20 ms, so among neighbours only stops of 100 ms count now.

## What it meets

As [the map](the-map-of-owners.md#what-it-meets) does, since groups still move by the same handover. The rival maps of every storm now have places, late nodes and an order at random, and `storm_of_maps` has a node that keeps stalling.
Before format 14 is active there is no map, ranks are as the last release has them, and a group that one of its nodes moved for load stays.
