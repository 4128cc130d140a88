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

## What each step gained

These are single runs of `sim forecast`, in which work takes no time, with switches that we did not keep. Times are in ms.

**Lateness:** `--nodes 8 --rate 4000 --merchants 2000 --seconds 12 --fault stall`. The p99 is over all kinds, for the clients of the other seven nodes.

| | The p99 in seconds 1 to 7 | Afterwards | The moved databases' longest wait |
|---|---|---|---|
| Nobody is struck off | 253, 263, 255, 255, 273, 283, 269 | 248 to 306 | 371, unmoved |
| Struck off | 253, 263, 255, 255, 348, 182, 162 | 160 to 164 | 686 |
| And the taker is sent its lease | 253, 263, 255, 255, 302, 159, 165 | 158 to 168 | 621 |
| It is also the sequencer, which is left to the judge | 309, 322, 323, 369, 325, 318, 171 | 161 to 168 | 689 |
| The map moves the sequencer too | 309, 322, 323, 313, 166, 162, 158 | 160 to 163 | 670 |

On eight real processes of a development build, on a crowded machine (`bench --nodes 8 --merchants 2000 --rate 2000 --duration 25s --fault stall@5s+18s`, one run), only the stalling node was struck off. The p99 of the others' clients was over 250 ms for 4 of the 20 seconds.

**The order of locks:** `--nodes 16 --only-payments --merchants 200 --seconds 10 --hop-micros 15000`. Long hops stand in for a rate that would take hours to simulate. This is payments' p99 in each of the last five seconds.

| `--rate` | By heat alone | With the map's order |
|---|---|---|
| 12,000 | 862 to 1,013 | 502 to 611 |
| 15,000 | 3,356 to 3,999 | 2,264 to 2,901 |
| 20,000 | 6,730 to 8,715 | 4,309 to 8,232 |

So it postpones the jam a little, and does not lift it.

**Load** was tried by itself only in the planner's own cases. Among 16 owners at a mean of 55%, by Zipf's law, one map moved 55 groups and brought the fullest from 100% to under 69%. Under 20 more moved in the next twenty minutes, with each group's load varying by a fifth.
A tenfold rise has not been timed on real processes.

**Losing an owner.** With 23,215 databases of 50,000 (`--nodes 16 --owners 2 --merchants 50000 --rate 6000 --seconds 6 --fault kill`, where the caches raised the count of owners), those that were asked for waited up to 1.15 s, and the p99 was back under 250 ms in the next second.
The run in which [one of 16 owners is killed](the-map-of-owners.md#what-each-step-gained) gave payments 227 ms, where it gave 458. That is luck, not a gain: the outage was 0.81 s and not 0.94, and about one payment in a hundred meets it in four seconds.

## On sixteen machines

`fleet`, with 8 cores each and data in memory, one run each on the same machines. The first thresholds were 12 ms on average or 40 in three seconds, with the rest up to 60% busy, and every late node gave its groups away at once.

| Payments' p99 at | 60,000 tx/s | 120,000 | 180,000 | Committed of 250,000 |
|---|---|---|---|---|
| Before (68c038c9) | 226 | 252 | 840 | 180,000 |
| The first thresholds | 212 | **511** | **7,766** | 230,000 |

Steady owners did help: the median fell by 8 or 9 ms, and the p90 by 6 to 13. But the moves cost far more, and six of sixteen were struck off just before the load needed them.
Good machines lost 1 to 6 ms a second at 60,000, and up to 17 at 180,000, to their own threads. So 12 was noise, and the owner of the busiest database reached it while the data was being loaded.
Hence the two degrees of lateness, and moves that are gentle unless staying is worse.

With those (36043d8e), sixteen other machines gave 327, 516 and 1,561 ms. Their hosts withheld 30 cores in all, and not 6 to 10, and [the earlier build collapsed there](steady-owners-on-sixteen-machines.md#month-end). **The 250 ms were missed.**
Within five seconds the map had struck off eight, among them all five that lost over two cores. The owners that were left still lost up to a core each, and the late nodes kept their clients.
Under overload it took late nodes back, and struck them off again at each lull. It now waits a minute, which has not met real machines.

## What would stop a million transactions a second

The first three are calculated or simulated, and the last is what the sixteen machines showed.

| Limit | Why | What would lift it |
|---|---|---|
| A payment's first lock | It is held for a round trip. The third busiest database of 40,000 is locked first about 90 times a second, so round trips of 5 to 10 ms jam it, in any order | Preparing a part before the other is locked |
| The busiest database | It has 2.7% of the traffic, so 16,000 writes a second in one lane, and more than 37 equal owners add nothing | Several writes in one transaction of SQLite |
| One sequencer | It is far from its limit at 100,000 payments a second, but each of its stalls is everyone's | A machine of its own, which the map chooses only by chance |
| Moving a group | It pauses for about ten round trips and then has a cold cache, and under saturation that lasts for seconds. So owners must be there before the load | A taker that follows the log until the lease changes hands |

## What went wrong

- The first measure was the longest stall in each second, with a limit of 40 ms. A probe of twelve virtual machines then showed that hosts withhold one processor at a time, for 4 to 20 ms. The worst machine had one stall over 40 ms in 90 s, and 3,891 over 4 ms.
  The time lost in each second told them apart by a hundred times, and steadily: 0.1 ms on the best four, 1 to 10 on most, and 15 to 50 on the worst.
- Three nodes on one overloaded machine struck off the busiest, in `a_new_node_takes_its_share_unasked`. The kernel keeps a thread that has run much waiting longer, so the new, idle node looked three times as steady.
  We then compared neighbours by the lookout thread alone, which does as little in one process as in another. With 90 runnable threads on 32 cores, that still struck off four of eight: a sleeper stays on its processor, and some processors are far more crowded.
  No such wait in a probe was over 20 ms, so among neighbours only stops of 100 ms count now.
- A database that was opened went on from the heat that it last had, so that the busiest would not be locked first after a handover (7d3ff6ad). Three pairs of runs with a stalling owner showed no gain, and 51b52411 took it out.
  It may have one after a kill: with it, the mistake `no-second-plan` went unnoticed for half an hour of processor time.
- Owners at 100% were multiplied by 2.5, so a tenfold load took three steps. They are now multiplied by five.
- "A new term" was logged by every coordinator, 13 times for one term, which made waves of aborts look ten times as common as they were. The sequencer now logs it, with its cause.
- When all owners began to stall together, the one whose report came first was struck off (`owners_that_are_late_together_stay`, seed 14). It had three late seconds, and the others one. Their newest second now counts too.

## Not done

- Spares are cold. A handover has [since](handing-over-to-a-warm-taker.md) become shorter.
- The first stalls of 200 ms still abort payments, 300 to 500 of 2,500 in a second, until four have made the cluster [patient](holding-on-starved-machines.md).

## What it meets

As [the map](the-map-of-owners.md#what-it-meets) does, since groups still move by the same handover. The rival maps of every storm now have places, late nodes and an order at random, and `storm_of_maps` has a node that keeps stalling.
Before format 14 is active there is no map, ranks are as the last release has them, and a group that one of its nodes moved for load stays.

## The goals that need no machines

These are runs of `sim forecast` on e8630075, with the bucket at 20-80 ms.

| Case | Flags | Result | Goal |
|---|---|---|---|
| One of 8 nodes stops for 200 ms in every second | `--nodes 8 --rate 4000 --merchants 2000 --seconds 14 --fault stall`, seeds 1 to 3 | The others' p99 was under 200 ms after 5, 4 and 3 s | 10 s |
| The load rises tenfold, to over four times what its one owner can do | `--nodes 24 --owners 1 --rate 4000 --rises 10 --work-micros 1000 --merchants 2000 --seconds 25`, seeds 1 and 2 | The p99 was back for those who came after 10 and 8 s. The first waited for up to 8 s | 15 s |
| Three nodes at 200 tx/s | `--seconds 60 --owners 1` | $845 a month, and **$996** with `--latency s3`, whose reads are confirmed by GET | $900 |
