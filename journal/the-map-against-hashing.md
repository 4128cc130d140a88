# The map against hashing: late nodes must come back

Kind: decision. Area: ownership. Status: current.

## The questions

They were written before any machine was borrowed. One machine cannot answer them, since its processes all stall together.

1. Is the map a regression? On one set of sixteen machines db2d051f committed 277,000 tx/s, and on a worse set the map's build committed 141,000. Which is better on the same machines, at 60,000 to 250,000 tx/s?
2. Which of the map's rules gain, and which cost?
3. With 64 nodes on those machines, does the map still strike off spare after spare? And do the spares' links cost enough that gateways should dial only owners?

## Method

All runs were on one set of virtual machines, with [the same flags as before](steady-owners-on-sixteen-machines.md#month-end) and `--stages calm:25s@60000,calm:15s@120000,calm:15s@180000,calm:12s@250000`.
Their hosts withheld 8 to 24 of the nodes' 128 cores. Their processors differ, and tunnels carry their traffic on their own cores. Every answer was right, and every audit balanced. It all took 200 core-hours.
db2d051f and e8630075 were release builds. All others had the `quick` profile, which takes about a quarter more processor time. Here 89f2fc71 means its planner on e8630075.

A generator's host can stall too, which shows in the p99 and is not the nodes' doing. So each cell has payments' p99 in ms, and then the percentage of them that took over 250 ms at the nodes.

| In order of time | 60,000 | 120,000 | 180,000 | 250,000 | Committed of those | Owners at the end |
|---|---|---|---|---|---:|---:|
| e8630075 with no map | 2,033; 22 | 2,746; 40 | 21,234; 74 | Not run | 125,000 of 180,000 | 16 |
| **db2d051f** | 296; 3.2 | 714; 33 | 2,079; 38 | 3,441; 27 | 222,000 | 16 |
| **e8630075** | 205; 0.1 | 282; 1.6 | 1,252; 33 | 1,332; 16 | 249,000 | 9 |
| **db2d051f** | 505; 3.2 | 568; 22 | 442; 21 | 2,345; 49 | 236,000 | 16 |
| **e8630075** | 247; 0.4 | 403; 8.2 | 466; 4.6 | 5,517; 43 | All, 2 s behind | 9 |
| A first draft | 292; 1.9 | 955; 16 | 550; 15 | 5,747; 61 | 188,000 | 10 |
| e8630075 with no map | 293; 0.4 | 362; 4.9 | 429; 19 | 3,107; 48 | 242,000 | 16 |
| **db2d051f** | 2,615; 1.0 | 2,087; 0.3 | 5,464; 3.8 | 1,738; 22 | 244,000 | 16 |
| **e8630075** | 314; 0.9 | 1,075; 25 | 4,379; 25 | 6,402; 49 | 241,000 | 8 |
| **89f2fc71,** with the rules below | 266; 0.9 | 220; 0.6 | 290; 2.4 | 1,120; 18 | 247,000 | 13 |
| **89f2fc71** | 208; 0.3 | 808; 12 | 2,572; 14 | 15,606; 65 | 163,000 | 11 |

In db2d051f's third run one generator stalled. The others' p99 was about 210, 230, 300 and 380 ms.

**The hosts differ more from run to run than the builds do.** So we also ran two clusters at once on the same machines, with other ports and folders, and `--rate 50000 --connections 20000 --lanes 2` each, for 80 or 90 s. Both then meet the same stalls. Each row is one run.

| One cluster | Its p99; late | Databases moved | The other | Its p99; late | Moved |
|---|---|---:|---|---|---:|
| db2d051f | 482; 10.3 | 0 | e8630075 | 389; 2.1 | 24,000 |
| A draft that strikes off from 75 ms | 332; 1.8 | 78,000 | From 150 ms, and always in a hurry | 303; 1.2 | 35,000 |
| A later one, from 150 ms | 294; 1.7 | 34,000 | With 1,024 to 2,048 databases on their way, and one round of warming | 301; 1.6 | 29,000 |
| db2d051f | 347; 5.1 | 0 | **89f2fc71** | 323; 1.4 | 22,000 |

## What they showed

- **The path has not regressed, and at 60,000 the map is better than hashing.** One owner with 4.7 cores withheld held the whole first run to 125,000 tx/s.
- **Striking off was a ratchet, and that was a regression.** A host withholds processors for ten seconds to a minute, and some other host begins every quarter of a minute. A node was out for ten minutes, so half were gone within two, up to four of them while the data was being loaded.
  Most were steady again half a minute later. The eight that were left were 40 to 80% busy at the higher rates, and in two runs of three their first locks jammed: 200 to 430 ms for locks, with prompt logs.
- **Under 150 ms a second, a move gains about what it costs.** An owner that lost 2.5 to 3 cores left the p99 at 240 to 430 ms. A struck-off owner kept most of its load for 5 s more, by when many spells were over.
- **With 64 nodes the ratchet crowded the owners.** A machine with a late node came last for ten minutes, so four owners shared each of five machines, and made each other late. 39 nodes were struck off within 150 s.

## What was built

| Rule | Replaces |
|---|---|
| A node has *recovered* once its mean has been under 15 ms for 10 s. Each further strike doubles that time | Ten minutes for all |
| It comes back when the owners are not quiet, up to 16, or when the load or the data needs it. It takes a late owner's place before a spare does, since it gets its old groups, and its machine no longer comes last | The exchange of places, and waiting until the owners were 75% busy |
| For a minute after a strike, the next takes twice the lateness | |
| A spare may be tried after 10 s, unless the last one is late itself | Once a minute in every case |
| Owners are spread over machines only after ten minutes without a strike. This came after the runs, and only a planner's case has tried it | At once. That was four of the thirteen maps that moved groups once the 45 GB had their 40 owners |

A lone late node on steady machines is struck off as promptly as before. The planner is still one pure function, and nothing new is stored or sent, so it meets other features [as the map does](the-map-of-owners.md#what-it-meets).

Only the doubled lateness was measured by itself, in the second pair. Two runs are too few to rank the builds above 60,000: the new one had both the best run and the one that committed least at 250,000.

### With spares

These had 64 nodes of four threads, one run each. With `--old-invoices 45GB --node-flags "--threads 4 --memory 3GiB --cache-size 1GiB"`, the data asks for 40 owners, as 4 TB does. A try with half that memory could not load them.

| | Data | 60,000 | 120,000 | 180,000 | Committed of those | Most struck off at once | Requests an hour at 60,000 |
|---|---|---|---|---|---:|---:|---:|
| e8630075 | In memory | 267; 1.2 | 773; 32 | 6,427; 76 | 154,000 | **39** | $44 |
| A draft, from 75 ms each time | | 477; 7.3 | 573; 7.0 | 11,780; 77 | 138,000 | 30 or more | $70 |
| 89f2fc71, on steadier hosts | | 570; 5.3 | 374; 7.7 | 780; 28 | 179,000 | **4** | $59 |
| e8630075 | 45 GB | 846; 2.8 | | | | **24, which is every spare** | $149 |
| 26416203 | | 1,392; 8.9 | | | | **11** | $152 |

**So the spares last, but with data beyond the caches the p99 was worse.** That run moved 25,000 databases in 90 s and not 5,700, and met two machines that lost half of their time at once. We cannot say which did the harm. [The bug](bug-the-map-strikes-off-every-spare.md) stays open.

One cause showed afterwards in a planner's case. A replacement is late while it opens cold databases, and a recovered node could take its place after 10 s, and be late in its turn.
In `spares_that_are_late_as_soon_as_they_own_are_not_used_up`, owners were replaced 18 times in 550 s. Where the data outgrows memory, a recovered node now waits a minute as a spare does, which gave 9. That has not met real machines.

## Gateways still dial every node

At 60,000 tx/s with nine owners, 64 nodes used 16.7 cores where 16 nodes used 12.9, and 37 against 33 with their tunnels. An idle node takes 17 ms a second among 4 nodes or 200, which is 0.8 of those cores.
We infer that the rest is the thin links from 64 gateways to the owners, which would stay. Links between gateways carry only pings. So we did not build it: it would put `now()` and the judge's observers at risk for under a core in sixteen.

## The same map every second

Seed 5874 of `storm_at_the_usual_pace` planted a map that listed two nodes as both owners and late. They counted as recovered, and taking them back changed nothing.
So the same map was written every second, no later rule had its turn, and old maps were never deleted. That rule now gives no map unless it has changed something.

## Wrong guesses

- **That carrying had stopped.** Logs took 70 ms at the higher rates, as they would without it. We switched it every 3 s within one run. At 60,000 the mean PUT took 69 ms without, 66 as it is, 63 if it never rests, and 65 with four times the room. At 120,000 it was 73, 76, 71 and 68, and the last uploaded 70% more.
- **That ten steady seconds were enough.** The first draft took a chronically late node back after a lull between stages, and struck off from 75 ms each time. It moved twice as much as e8630075, and was no better.
- **That quicker moves would help.** See the third pair.

## What is left

- **250,000 tx/s under 250 ms is missed by far.** The best run held 120,000, and had 290 ms at 180,000. Of the five runs of e8630075 and 89f2fc71, three held 60,000.
  A spell is noticed after 3 s and its owner is empty 5 s later, so from 120,000 on each one spoils a minute's p99. Payments must stop waiting for the slowest owner.
- **First locks jam for good, and the map may cause it.** In three of those five, waits for locks rose tenfold or more at 180,000 or 250,000, on every owner, with prompt logs and no aborts. In the two that we traced, that took under 3 s and lasted to the stage's end.
  Each had 8 to 11 owners, and came within seconds of a move. db2d051f has no metric for it, but never committed under 222,000. So **at those rates the map can still be worse than hashing.**
  It may be [the ceiling](the-ceiling-of-first-locks.md), lowered by busier owners. Or it is the order of locks, which is not renewed while groups move, and was a minute old in the last jam. Record which lock is held first, and for how long.
- A node that joins a machine's other owners adds no processor, but the planner counts it as one. Under overload it still names more and more of them.
- Long statements count as load. While the data was being loaded, one owner reported 3,764%, and 381 groups were placed elsewhere for good.
- Run the 4 TB again, with these rules and with no striking off at all.
