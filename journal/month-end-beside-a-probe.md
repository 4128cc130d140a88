# Month-end on unsteady machines, beside a probe

Kind: check. Area: speed. Status: done.

## The questions

Each was written before its machines were borrowed. One machine cannot answer them, since its processes all stall together, and it has no disk for the data.

1. With spares, four nodes on a machine and data far beyond the caches, where does the tail come from: late owners, moves, page misses, chains of payments, the generators, the bucket's servers or the clients' pool?
   What is it with and without moves on the same machines, and what would it be for a probe that does no work?
2. On one set of such machines, does the build with this round's changes still collapse, and what does it gain over the one before?
3. If it does not: do 200 nodes over 4 TB keep each kind's p99 under 250 ms for ten minutes at 60,000 tx/s? How many groups move, and what is the bill?
   What do the loss of the busiest owner and a restart of every node then cost, and do the books balance?

**The full size met the target, with a p99 of 235 ms for payments, or 1.1 times the probe's. But its hosts were steady:** they withheld 4% of the nodes' cores, where [the run that had 30 s](where-the-time-goes.md) lost over 20%.
So the two cannot say what the code gained. Sixteen machines with added stalls can: 1,209 ms became 465, where the probe had 300. **The bill, $149 an hour, misses its goal of $70.**

## The probe

`fleet` sends 30 datagrams a second of each kind, between machines that it draws at random. A read or a write makes four hops, and a payment the ten that it had before this round. A wait for the bucket ends once two of three requests are answered, and a payment has two.
It has no locks, batches or page misses. It is a yardstick and no strict bound: a payment now has eight hops, and the map keeps the sequencer off late machines, which the probe does not avoid.

## The full size

The 200 nodes shared 50 virtual machines of 8 cores, and the generators had 8 of 4. The bucket had 175 of two cores, or four for the first, where the last run's had one. Tunnels carry their traffic, on their own cores. [The manual](../docs/performance.md#measure-it-yourself) has the commands.
The load ran on 33 nodes of `3f0967e2`, with the `quick` profile. The stages ran once, on a release build of `245304e3`. They kept the load's map, whose 31 owners became 40 in the first seconds.
We warmed up for 40 s at 15,000 tx/s, and then for 60 s at 60,000, which is 30 s more than last time. Page misses had not settled: they fell from 5,300 a second to 4,100 in the ten minutes.

| Phase | It took | The limit, and how we counted | Half, 90% and the last of the machines | Up to the 90%, the owners' cores were | Why the last were last |
|---|---|---|---|---|---|
| Loading 4.06 TB | 1,108 s | 240 s: the processor time that the 33 machines used, over all their cores | 675, 680 and 1,089 s | 23% computing, 4% in the kernel, 9% in the tunnels, 0.3% on disk, 2% withheld, 63% idle | More work: the database of 108 GB has one writer, at 98 MB/s. The rest were held to 100 loads at once |
| Starting 200 nodes | 3 s | 3 s, which 50 nodes took on an empty bucket | 3, 3 and 3 s | Not told apart from the warm-up | There was no tail |
| Ten minutes at 60,000 tx/s | All committed. Reads, writes and payments had a p50 of 69, 78 and 143 ms, and a **p99 of 162, 193 and 235** | The probe's p50 was 62, 63 and 125 ms, and its p99 131, 130 and 208. So we took **1.2, 1.5 and 1.1 times** that | All end together. At the median machine and at the worst, 0.1% of transactions took over 250 ms | 9, 3, 16, 0.1, 3 and 70%. The spares' machines had 6% withheld, and the generators' 8% | Slower machines. See below |
| Killing the busiest owner | The longest outage of a database was **3.3 s.** None was given up | 3 s is the goal | No generator's median passed 250 ms. Their p99 was under it for good after 13 s | 9, 3, 16, 0.1, 2 and 70% | Waiting for the takeover of 90 groups, and then for their pages: the mean wait for a held lock was 174 ms over the stage |
| Restarting all, with empty disks | The longest outage was **12.7 s.** None was given up | The 3 s of a start | Their nodes answered again after 7, 8 and 8 s | 12, 4, 15, 0.2, 3 and 66%, over the minute | There was no tail. We did not split the 7 s |
| The drain after it | 10 s | 3 s: a queue of 8 s, at the 180,000 tx/s that the cores had to spare | The generators' medians were under 250 ms after 17, 18 and 18 s | The same | Waiting for the bucket: 12,000 reads of pages a second over the minute |

The audit balanced, over 23.1 million writes. In the ten minutes **no group moved,** no node was struck off or fenced, and no try was repeated. The 40 logs and the page misses made 7,750 PUTs and 4,860 GETs a second.

| Means at the nodes (ms) | The last run | This one |
|---|---:|---:|
| A payment | 437 | 140 |
| Taking its locks | 69 | 4 |
| Its votes | 130 | 73 |
| Its decision | 192 | 60 |
| A change waiting for company, and for its PUTs | 8, 85 | 6, 59 |
| Waits for a held lock: how many a second, and how long | 3,400, 142 | 400, 4 |
| Page misses, likewise | 5,800, 89 | 4,700, 56 |

**What is left of the tail is the hosts'.** The median generator's p99 was 190 ms in the median second. It was 242 in the 41 seconds in which an owner's machine lost three cores or more, and 311 in the 13 in which some log took over 100 ms.
Some generator's p99 was over 250 ms in 193 of the 600 seconds, and the slowest transaction took 826 ms. We infer that writes are furthest from the probe because it misses no pages.

## Sixteen machines

There were 64 nodes on 16 virtual machines of 8 cores, with `--threads 4 --memory 3GiB --cache-size 1GiB` over 200 GB. The bucket had 21 machines and the generators 6.
Each row is one run of `--stages calm:30s@15000,calm:20s,calm:120s` at 60,000 tx/s, from empty disks, and gives its last stage. All builds had the `quick` profile. Every answer was right, and every audit balanced.

These hosts withheld only 3 to 9% of the nodes' cores, where those of [the last large run](where-the-time-goes.md) took 20. So some runs also stopped each machine's nodes and its probe together, as `bench --fault wander` stops single nodes, in the same seeded spells each time.
*Before* is `9e25c934`, and *after* is `3f0967e2`, which has [a price for moves](a-price-for-every-move.md), bounded handovers, [shared first locks](sharing-a-first-lock.md) and the scheduler's guard. We did not measure those one by one here.

| Set | Build | Added stalls | Owners | p99 of reads, writes and payments (ms) | The probe's payments | Times that | Groups moved | A payment's locks, votes and decision | Given up | An hour |
|---|---|---|---|---|---:|---:|---:|---|---:|---:|
| 1 | Before | No | 40 | 134, 202, 263 | 204 | 1.3 | 1,631 | 9, 80, 66 | 0 | $137 |
| 1 | Before, with no moves | No | 64 | 154, 212, 280 | 232 | 1.2 | 0 | 10, 87, 65 | 0 | $136 |
| 1 | Before | Yes | 40 to 51 | 905, 1,384, 2,027 | 343 | 5.9 | 3,898 | 77, 102, 110 | 8 | $133 |
| 1 | Before, with no moves | Yes | 64 | 451, 821, 1,019 | 333 | 3.1 | 0 | 44, 112, 119 | 0 | $127 |
| 2 | Before | Yes | 40 | 635, 825, 1,209 | 309 | 3.9 | 4,752 | 50, 102, 95 | 0 | $134 |
| 2 | Before | No | 40 | 175, 267, 372 | 248 | 1.5 | 1,560 | 11, 82, 71 | 0 | $135 |
| 2 | **After, from 16 owners** | Yes | 24, and then 60 | **5,808, 7,320, 7,041** | 354 | 20 | 3,005 | 126, 113, 120 | 223 | $142 |
| 2 | After, from 16 owners | No | 25 | 143, 191, **235** | 246 | 1.0 | 32 | 7, 80, 59 | 0 | $100 |
| 2 | After, from 16, and stalls are no load | Yes | 16, and then 29 | **12,657, 14,737, 16,491** | 317 | 52 | 2,328 | 124, 108, 116 | 4,896 | $89 |
| 2 | After, from 40 owners | Yes | 40 | 283, 401, **465** | 300 | 1.6 | 149 | 20, 91, 89 | 0 | $125 |

The rows are in order of time. The runs with 40 owners in set 2 began from the same map, and the others from none.

### Where the tail came from

- **Hops.** Each took about 2.8 ms on steady hosts, and 4 to 6 under stalls. With stalls the probe itself misses 250 ms, so nothing could meet it there.
- **First locks** took the build before from the probe's 333 ms to 1,019, with no move at all. There were 2,900 waits a second for a held lock, of 131 ms each. A fifth of that time was at one owner, whose log and page misses stayed as they were. Plain writes queued behind those locks.
- **Moves** doubled that, and made the outliers of 5 to 30 s. With no added stalls, the first run's only two bad moments were handovers of the busiest database. Its taker had about 2,000 page misses in the first second, and its writes queued for up to 4 s.
- **The clients' pool** passed it on. Its 18,000 connections last for 0.3 s, so in the third run reads waited 714 ms at p99 before they were sent. With 40 owners after the changes, that was 2 ms.
- **Not page misses by themselves,** which were about 3,000 a second at 57 to 70 ms wherever nothing moved. Nor the generators or the bucket's servers.

### Sixteen owners have no room for stalls

With as many owners, the changes gain 2.6 times under stalls. But in that build, data that is far beyond the caches [began with 16 owners](owners-for-what-is-used.md), and with four threads each those are 55 to 60% busy at this rate. **From there both runs with stalls collapsed.**

In the first, the planner added owners three times, and each wave of cold moves jammed the busiest databases. Until the second of them, each second's p99 was about 440 ms with 24 owners. The machines were 40% idle, and a stalled thread counts as busy.

**So we guessed that stalls should not count as load, and that was wrong.** With each second's stalled share taken off it, the cluster stayed at 16 owners, and committed 42,000 tx/s before any move. An owner that is 55% busy and loses half of its time really is saturated. The owners that came at last were cold, and a minute passed before the queue had drained. That change was not kept.

What did work was room before the stalls began, so `245304e3` gives such data its forty owners again, and misses the goal for the bill.
**Adding cold owners under load is still dangerous.** `d1d66afd` does it later and with fewer, and has not met stalls on real machines.

## What failed

- **Our script deleted the nodes' cache folders** in the third run of set 1, since it took a stopped process for one that had ended. The fifth run is its clean repeat, on other machines.
- **With no map, all 64 nodes became owners** in three starts of four, since databases had opened before the first plan. So the runs with no moves had more owners than the others. That is mended.
- The first 200 GB took 431 s to load on 8 nodes, which get 32 loads at once. On 40 they took 149 s.
- Three of 213 new machines did not get their files, and we began the large load again without them. No server of the bucket fell behind this time.
- We began that load when the build had held 235 ms on the hosts as they were, and before we knew why it had collapsed under added stalls.

The runs on sixteen machines took about 205 core-hours, and the full size 600.

## What stands in the way

1. **The full size has not met unsteady hosts.** Under added stalls the probe alone takes 300 ms, so 250 is out of reach there without fewer hops.
2. **The bill is the logs':** about 190 PUTs a second, or $3.50 an hour, for each owner. Sixteen owners would meet the goal, and need more than four threads each.
3. **Flow control can take a node's own stalls for a narrow link.** On a machine that lost 43% of its time, one node's window for uploads fell from 39 MB to 104 KB within a second, and 600 writers waited. We infer the cause from `Window::adapt`, which drops all unused room once answers are late.
4. The killed owner's databases miss their 3 s by a tenth. We ran no higher rate on this data.
