# Where the time goes at the full size

Kind: check. Area: speed. Status: done.

## The questions

They were written before any machine was borrowed. One machine has neither the disk nor the cores for them, and its processes all stall together.

1. On sixteen machines, which step of a payment grows between 60,000 and 180,000 tx/s? That run also tries the script and the report.
2. Do 200 nodes over 4 TB, with uuid keys and [a map of owners](the-map-of-owners.md), keep each kind's p99 under 250 ms for ten minutes at 60,000 tx/s? What do the requests cost, and how many groups move?
3. In the load, the start, a restart and the drain after it, when have half of the machines finished, 90%, and the last? What do they spend their time on, and why are the last ones last?
4. What does the loss of the busiest owner cost, and at what rate does it all break?

**The target was missed by a hundred times.** The hosts withheld over a fifth of the nodes' processors, and [the map struck off owners until no spare was left](bug-the-map-strikes-off-every-spare.md). Every answer was right.

## The machines

The 200 nodes shared 50 virtual machines of 8 cores. The bucket had 181, all but one of one core, and the generators 8 of 4. Tunnels carry their traffic, on their own cores.
[Another entry](figures-of-earlier-builds.md#on-many-machines) has the command. The live tables had uuid keys. The old invoices, which are nearly all of the 4.06 TB, always have integer keys.

All builds were `--release`, with a stale compiler profile. The load ran on 50 nodes of `e9725892`. The stages ran once, on a draft of `891157eb` that also wakes all of a lock's brief waiters.
We deleted the map before them, and warmed up for 40 s at 15,000 tx/s and 30 s at 60,000. `fleet --report` printed the figures, from `/proc` and the nodes' metrics.

## The table

| Phase | It took | The limit, and how we counted | Half, 90% and the last of the machines | Up to the 90%, the nodes' cores were | Why the last were last |
|---|---|---|---|---|---|
| Loading 4.06 TB | 1,360 s | 450 s: 23 GB for each server of the bucket, of which the slowest took 50 MB for a second of its core | 1,280, 1,286 and 1,346 s | 9% computing, 2% in the kernel, 5% in the tunnels, 0.4% on disk, 10% withheld, 73% idle | More work: the database of 108 GB has one writer, at 95 MB/s. The rest waited for the bucket's slowest servers, for whose sake we sent only 112 loads at once |
| Starting 200 nodes | 7 s | 3 s, which 50 nodes took on an empty bucket | 6, 6 and 7 s | Not told apart from the warm-up | There was no tail |
| Ten minutes at 60,000 tx/s | 58,100 tx/s committed, and **156,000 given up.** Reads, writes and payments had a p50 of 2.7, 2.9 and 3.1 s, and a **p99 of 30 s,** which is when clients give up | A p99 of 85, 134 and 147 ms: the simulator, with 16 owners and work that takes no time. 230,000 tx/s: 400 cores, over the 1.75 ms that a transaction took with its tunnels | All end together. Of a machine's clients' transactions, 26% took its nodes over 250 ms at the median machine, and 38% at the worst | On the owners' 19 machines: 15% computing, 5% in the kernel, 15% in the tunnels, 0.1% on disk, **20% withheld,** 46% idle. On the other 31: 6, 3, 11, 0, **24** and 56% | Slower machines, and everyone waiting for them. The worst three had 2.8 to 3.5 cores withheld. Their logs took 139 to 205 ms, and the median one's 70 |
| Killing the busiest owner | The longest outage of a database was **16.8 s** | 3 s is the goal. The cluster was 2 s behind already | No generator caught up in 20 s | 19, 5, 17, 0.2, 10 and 48% on the owners' machines | More work: one machine's nodes had 7,800 tx/s and 5.9 busy cores, and their logs took 335 ms |
| Restarting all, with empty disks | The longest outage was **61 s,** and 35,000 were given up | The 7 s of a start | Their nodes answered again, for good, after 5, 25 and 30 s | 21, 7, 17, 0.8, 13 and 42% | Waiting for others: 15,000 pages a second at 127 ms each, and 6,200 held locks at 306 ms |
| The drain after it | **It had not ended after 45 s,** at 38,000 tx/s | 2 s: a queue of 7 s, at the 170,000 tx/s that the cores had to spare | None finished | The same | The same. The restart kept the map, with its 160 nodes struck off |

"In the kernel" is our processes' system time, which is mostly sending. "In the tunnels" is all other busy time. An outage lasts for as long as a database is wanted and gives no answer, so a client's queue lengthens it.
The audit balanced, over 21.6 million writes. We ran no higher rate on this data, since 60,000 had broken it.

In the ten minutes, requests cost **$137 an hour,** where the goal is $70: 6,800 PUTs and 8,400 GETs a second, for 40 owners. Groups moved 13,265 times, or **3.2 times each,** where the goal is 1% of them.

### What a transaction waits for

These are means in ms, as the nodes time them, so they leave out the clients' queues. A payment's three steps follow each other. Its votes include a batch and its PUTs, and its decision includes waiting for the payments that it builds on.

| | 4 TB, 15,000 tx/s | 4 TB, the ten minutes | 16 machines, 60,000 | 120,000 | 180,000 offered |
|---|---:|---:|---:|---:|---:|
| A payment | 201 | 437 | 257 | 206 | 721 |
| Taking its locks, with a round trip to a peer | 18 | 69 | 41 | 17 | **422** |
| Its votes | 99 | 130 | 98 | 91 | 114 |
| Its decision | 68 | **192** | 87 | 79 | 125 |
| The rest: the hop from the client's node, and further tries | 16 | 46 | 32 | 19 | 60 |
| A change waiting for company in its batch | 19 | 8 | 6 | 6 | 6 |
| Its PUTs | 67 | 85 | 72 | 70 | 79 |
| Waits for a held lock: how many a second, and how long | 70, 9 | 3,400, 142 | 2,400, 121 | 3,400, 34 | 18,600, 592 |
| Page misses, likewise | 1,900, 75 | 5,800, 89 | 150, 75 | 95, 62 | 820, 71 |
| Payments' p50 and p99 at the clients | 195, 503 | 3,097, 30,327 | 215, 1,271 | 203, 726 | 3,951, 20,415 |

The sixteen machines had 8 cores and one node each, of `e9725892`, with data in memory. Their hosts withheld 20 to 27%, and the map left 8 owners. They committed 141,000 of the 180,000.

### What stands in the way

**The machines mostly waited, and for each other.** These are the 600 seconds, by the slowest owner's mean time for a log's PUTs in that second. The p99 is the median generator's.

| The slowest log (ms) | Seconds | The median of their p99 (ms) |
|---|---:|---:|
| Under 100 | 45 | 459 |
| 100 to 150 | 86 | 649 |
| 150 to 250 | 124 | 2,189 |
| Over 250 | 345 | 11,850 |

Of the 304 seconds in which hardly any group moved, 243 had an owner on a machine with four or more cores withheld. Only 15 had a server of the bucket with over 300 connections.
A late gateway mattered little: 52% of payments were late through the steadiest third of the machines, and 57% through the worst.
The minutes' p99 went 1.2, 0.4, 1.0, 1.3, 1.7, 7.5, 12, 16, 28 and 30 s. It turned when the spares ran out, in the sixth.

[The last such run](month-end-over-4-tb.md) had 301 ms with no map. Its hosts were steadier, with one bad machine and not a third of them, so the two cannot say what the map gains or costs.

### The same machines with data in memory

This was one run of `5b0e6246` on the 200 nodes, without the old invoices. Every answer was right. The map named only as many owners as the load needed, and struck off 11 nodes in two minutes.

| Offered | For | Committed | Owners | p99 of reads, writes and payments | A payment's locks, votes and decision (ms) | Requests an hour |
|---:|---|---:|---:|---|---|---:|
| 60,000 | 50 s | All | 11 | 370, 431 and 527 ms | 9, 89 and 68 | $59 |
| 120,000 | 15 s | 86,000 | 17 | 9.5, 12 and 14 s | 108, 166 and 224 | $63 |
| 180,000 | 15 s | 154,000 | 17 | 6.0, 6.3 and 6.9 s | 290, 131 and 178 | $71 |

At 60,000 it found steady machines: the owners had 8% withheld, and the others 23%. Reads' p99 was then under 250 ms at the nodes, so part of the tail lies between them and the generators, whose hosts withheld as much.
Owners were added in the stage of 120,000, and 39,000 payments aborted in it.

## What failed

- **The first load stood still after 500 GB.** Two of 198 servers of the bucket had a third of their one core withheld. [Copies of uploads](bug-copies-of-uploads-keep-a-server-overloaded.md) still drown such a server: one received 9.9 GB to store 2.5.
  We began again without the 17 slowest, and with 112 loads at once and not 232. A try at 176 drowned another, which we limited to 50 connections. The loader should find that number by itself.
- **We first ran the stages on `0a4cae64`,** from a cold start at the full rate, and stopped after two minutes. It had struck off 160 nodes in 90 s, and committed 44,000 tx/s.
- **Fewer owners did not mend it.** In `3d344b83`, data that is far beyond all caches asked for 16 owners and not 40, and `097646ba` took that out. On the 4 TB, the minutes' p99 went 0.7, 3.2 and 30 s.
  It had 19 owners on average, struck off 92 nodes, and moved 9,800 groups in five minutes. A server of the bucket was taken away after the second minute, so the rest says little, and there was no audit.
- We lost five minutes to two machines that were taken away, because we did not look for that before we waited.
- A release build fails to link if its folder was built with an earlier profile. That cost us the time for a second whole run. All the runs together took 850 core-hours.

## What is left

[A later run](month-end-beside-a-probe.md) met the target, on steadier hosts.

1. Run the ten minutes again, now that [late nodes come back](the-map-against-hashing.md). Run them also with no striking off at all, since a move may cost more than it saves when the data is beyond the caches. Then the kill, the restart and the higher rates mean something.
2. On these hosts no machine stays steady for ten minutes. So a payment must stop waiting for the slowest owner: a first lock is held for a round trip, and a decision waits for all that it builds on.
3. Let a node send fewer bulk uploads to a slow part of the bucket.
4. Give the old invoices uuid keys too.
