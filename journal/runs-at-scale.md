# Runs with large data, overload and restarts

Kind: check. Area: speed. Status: done.

These runs are of earlier builds. [The manual](../docs/performance.md) has the current figures.

Nothing that a node does should cost in proportion to a database's size, the number of idle databases, or the age of
the cluster. `bucketbound scale CASE` measures that on real processes, over the local bucket at 20-80 ms with S3's
request limits on. Every case checks every answer. Its defaults are the sizes below, and `--help` shows how to shrink them.

All runs shared one 32-core machine with much other work, so each gives the load average. Above 32, cores were short.
The large data lay in memory-backed files, so disk reads were faster than a real disk's. Real S3 is untested.

| Case | Bar | Measured | Load |
|---|---|---|---|
| `restart`: 50 nodes, 40,000 databases and 10 GB, killed at 30,000 tx/s | None out for over 20 s, nothing given up | One restart: all answered in 15 s, the load waited up to **13 s**, and nothing was given up. **[Missed](#restarting-every-node)** after a second restart (**36 s**), and with a slow sixth (**62 s**) | Alone |
| `cold`: first read, first commit | p99 under 1 s | 1 MB: **706, 677 ms**. 10 GB: **768, 834 ms** | 93 to 21 |
| `takeover`: the owner of 10 GB killed at 1,000 tx/s | A commit within 5 s | **0.95 to 2.2 s** in six kills | 38 to 115 |
| `serve`: 30 GB, caches of 3 GB | Within 596 MiB a node | **495 MiB** | 36 to 18 |
| [Month-end from cold](#month-end-from-cold): 11 GB on 8 nodes of 256 MiB | p99 under 250 ms from 20 s on | Payments 202, 210 and **679 ms**. Every run holds from 25 s | Quiet |
| | At most twice the processor time of data in memory | **1.6 to 1.9 times** | |
| [`large`](#one-very-large-database): 20 GB at 1,600 tx/s | No wait of a second; bounded memory | **0.6 s**, but 1.4 s beside a backfill; **1,045 MiB** of 2,560 | 43 to 139 |
| [`soak`](#an-hour): an hour at 800 updates a second | Level, under 3 times the data | Memory, objects and bytes level, **2.15** at most. The last takeover took **8.3 s**, and 1.3 s in a shorter run | 18 to 98 |
| `idle`: 100 and 40,000 databases | A request a second per node | **0.94** for both | 70 |
| | 40,000 created in 120 s | **18 s** on 8 nodes, 11 s on 200, 115 s on 2 of 512 MiB | 70, 17, 17 |

Most figures are from one run, and all from before nodes kept history. `soak` now sets a retention of a second, unless it is given `--keep-history`. Those of `cold`, `takeover`, `serve` and `idle` are from before the last changes to takeovers and memory.

## Misses and worse runs

A miss does not move its bar. Those that break a promise are open bugs, among the [known issues](../docs/limits.md).

- **A backfill makes its own database wait** for up to 1.4 s, and an index stops its writers for as long as it takes to build.
- **`restart` needs the cores.** While the nodes starved the local bucket it took 55.8 s, and earlier tries never finished:
  see [the journal](two-hundred-nodes-on-one-machine.md).
  On ten shared cores it missed its bar too. With all 32 to itself, and 200 nodes over nearly empty databases at 10,000 tx/s, `564378d` met every bar, and no database left the load unanswered for over 10.6 s.
- **So do `serve` and `soak`.** With two or three cores to share, even traffic fell to between 1,500 and 2,400 tx/s and waited
  for seconds. If that lasts, the run fails, when some transaction has spent 60 s on a few refusals and the queue for
  connections: see [the journal](cold-parts.md). No answer was wrong.
- `idle` once counted 1.01, during a `restart` on the same machine.

## Restarting every node

`scale restart` kills all nodes at once under month-end load, over a bucket of 200 MB/s and 4,000 connections. It then asks each database for a row, while the load goes on. The aim is that no database
is out for over 20 s and that nothing is given up, or 30 s with a sixth of the keys behind a tenth of the link. [Promise 5](../docs/guarantees.md#5-a-database-whose-owner-dies-serves-again-within-30-seconds) allows 30 s in every round.
**One restart keeps it. That a second restart, or the slow sixth, breaks it for a few databases is an open bug:** see the [known issues](../docs/limits.md).

```sh
bucketbound scale restart --rounds empty,twice,slow --round-limit 120s --dir /dev/shm/restart    # 10 minutes of 32 cores, and 80 GB of memory
bucketbound scale restart --nodes 5 --merchants 4000 --size 1GB --rate 3000 --askers 200 --bandwidth 20MB --connection-limit 400 --round-limit 150s    # a tenth
```

This is one run at the full size, alone on an AMD EPYC: 50 nodes, 40,000 databases, 10 GB and 30,000 tx/s. The build had no link-time optimisation and logged every request, and the warm-up was 130 s.
Each round began as soon as the one before had caught up. Misses are in bold, and `a89d946` is in brackets.
The load gives a transaction up after 30 s. A database's outage includes its transactions' wait for one of the load's connections, and a retry waits again.

| Round | All have answered (s) | Longest outage under load (s) | Given up | Caught up after (s) |
|---|---:|---:|---:|---:|
| Empty disks | 14.8 (15.0) | 13 (22) | 0 (0) | 63 (54) |
| A second restart 3 s into the first | **21.5** (29.3) | **36** (52) | **30** (3,971) | 85 (77) |
| The slow sixth | 25.6 (50.3) | **62 by then** (112) | **Thousands a second at the end** | **Not in 115, when we stopped it** |

The run was stopped before its audit. Runs at a tenth of the size balanced their books. No node was fenced in the two rounds that ended.

- **The load's own queue is most of each outage.** At its longest it was 13, 20 and 25 s. A transaction that is refused, because its database took over 4 s to open, waits in that queue twice. That is what passes 30 s, for a database that is seldom used: two in the second round, and 584 in the third, most of them once the load had fallen behind again.
- **With the slow sixth,** 16 of the 50 logs lay on it, the busiest node's among them. Once the snapshots that had been put off began, its uploads were full, and the cluster fell to between 13,000 and 25,000 tx/s. Segments have since learnt to avoid a slow server, which this run does not show.
- [The journal](bug-a-restart-waited-twice.md) says where the time went, what was changed, and what is left.
- **On their old disks,** at a tenth of the size and with an earlier build, nodes fetched 7% of the snapshots' bytes again, against a bar of 10%. Nearly all of that was manifests.
- **A first read** takes 2 round trips and 31 KB, and **a first payment** 4 and 69 KB, [on databases of 4 MB](takeover-in-one-round-trip.md#measured) in the simulator. One row takes
  [4 trips and 97 KiB at 1 GB](first-answers-first.md), and a row behind an index 6 and 175 KiB.

200 nodes were not run at this size on one machine. [runs-on-separate-machines.md](runs-on-separate-machines.md#restarting-200-machines) has them on separate machines, and [the journal](earlier-benchmarks.md#restarting-every-node) has earlier and smaller runs.

## Month-end from cold

400 databases with 20 million customers, about 11 GB, on 8 nodes of 256 MiB whose disks can hold it all. The disks are empty when 30,000 tx/s begin. The bucket carries 2 GB/s.

```sh
bucketbound bench --nodes 8 --merchants 400 --customers 20000000 --rate 30000 --cold --warm-up 20s --duration 50s \
    --bandwidth 2GB --connection-limit 4000 --node-flags "--memory 256MiB --threads 8 --cache-size 6GiB"
```

These are three runs of `0c82edf` on a quiet machine, without link-time optimisation. That build cost 284 µs a transaction with data in memory.

| p99 from 20 s on: read, write, payment (ms) | Worst p99 from 20 to 25 s | Worst 5 s after that | Node CPU, from 20 s and from 45 s | Peak resident |
|---|---:|---:|---:|---:|
| 129, 190, 210 | **381 ms** | 232 ms | 479, 470 µs | **820 MiB** |
| **588, 665, 679** | **1,149 ms** | 215 ms | 550, 503 µs | **866 MiB** |
| 123, 184, 202 | 197 ms | 214 ms | 461, 466 µs | **683 MiB** |

So the bar holds from 25 s in every run, and from 20 s only if the busiest node's share is small enough. Nothing was given up. Only the third run was audited, and its books balanced.
With `--threads 4`, and before the last changes, three runs of five needed 30 s or more.

**A cold node now stays within its 320 MiB.** Two such nodes with 1.5 million customers, offered 5,000 tx/s, [peaked at 256 and 277](bug-cold-transactions-hold-too-much.md). The full size has not been run again.

A transaction uploads about 10 KB, since nearly every write dirties pages of its own. All the runs, and what limited them, are in [the journal](beyond-memory.md).
**The disks were files in memory.** Where the kernel does not have a page, a real disk's read makes the transaction start again, and that has not been measured at this size.

## One very large database

`scale large --large SIZE --backfill 300MB --memory 2GiB --duration 15s --bandwidth 1GB --node-flags "--threads 6 --cache-size 2GB"` takes one database through its life on three nodes,
at 1,600 tx/s on rows anywhere in it, beside 60 small neighbours whose p99 by themselves is 183 ms. This is one run at 20 GB, on a machine with a load average of 40 to 140. Every answer was right.

| | Took | Its p99 | Its longest wait | Neighbours' p99 | Most resident, of 2,560 MiB |
|---|---:|---:|---:|---:|---:|
| Loading 21 million rows | 407 s | | | 191 ms | 930 |
| Serving | | 370 ms | 0.60 s | 194 ms | 956 |
| Backfilling 300 MB, four batches of 2,000 rows at a time | 32 s | 1,106 ms | **1.39 s** | 221 ms | 969 |
| [Indexing](large-indexes.md) two columns, with only reads offered | 198 s | 189 ms | 0.49 s, but **writers wait throughout** | 207 ms | 1,045 |
| Its owner leaves | | 1,153 ms | 1.80 s | 462 ms | 949 |
| Its owner is killed | | 1,332 ms | 2.03 s | 792 ms | 871 |

Only 1.5% of the rows were backfilled, for want of time. The whole of 2 GB was backfilled once, in batches of 8,000 rows, on a starved machine: that kept the database's other writers waiting for up to **15 s**, so keep batches small.
In the last two rows a third to a half of the neighbours change owners too, which is what their p99 shows.

## Each cost against size

The same case at three sizes, one run each. The disk held a tenth to a fifth of the database, and the smallest fits in memory. Memory is bounded by `--memory`, and waits do not grow.

```mermaid
xychart-beta
    title "Most resident memory of a node, MiB"
    x-axis ["0.2 GB", "2 GB", "20 GB"]
    y-axis 0 --> 2560
    bar [518, 995, 1045]
```

```mermaid
xychart-beta
    title "Longest wait in a takeover (bars) and in a move (line), seconds"
    x-axis ["0.2 GB", "2 GB", "20 GB"]
    y-axis 0 --> 5
    bar [1.78, 2.07, 2.03]
    line [1.01, 1.61, 1.80]
```

```mermaid
xychart-beta
    title "p99 while serving, ms"
    x-axis ["0.2 GB", "2 GB", "20 GB"]
    y-axis 0 --> 500
    bar [97, 279, 370]
```

```mermaid
xychart-beta
    title "Seconds for each GB: loading (bars) and indexing (line)"
    x-axis ["0.2 GB", "2 GB", "20 GB"]
    y-axis 0 --> 35
    bar [29.5, 20.2, 20.4]
    line [3.6, 6.8, 9.9]
```

A [first answer](first-answers-first.md) does grow, with the depth of the trees and the size of the manifest. These are counts on a simulated clock:

```mermaid
xychart-beta
    title "KiB fetched for a first read of one row (bars), and for a first invoice (line)"
    x-axis ["1 MB", "22 MB", "100 MB", "1 GB"]
    y-axis 0 --> 300
    bar [23, 42, 77, 97]
    line [70, 91, 153, 202]
```

## Serving 30 GB

One database of 10 GB and forty of 500 MB, in rows of 960 random letters: 33.2 GB in the bucket. Three nodes, each with
500 MB of memory and 500 MB of disk. Half the transactions read a row through an index, and the rest update one or two.
Skewed traffic sends nine tenths to the newest 2% of rows. We offered 3,000 tx/s, and did not look for the ceiling.

| `scale serve --duration 20s` | tx/s | p50 | p99 | GETs each |
|---|---|---|---|---|
| From empty caches, skewed | 2,953 | 133 ms | 800 ms | 0.59 |
| Skewed | 2,959 | 125 ms | 312 ms | 0.45 |
| Even | 2,942 | 194 ms | 443 ms | 2.13 |
| Skewed, cache files overwritten under the nodes | 2,957 | 130 ms | 321 ms | 0.69 |
| Skewed, cache folders deleted under the nodes | 2,961 | 119 ms | 295 ms | 0.41 |
| Small, warm databases | 2,979 | 108 ms | 169 ms | 0 |
| The same, while the largest is scanned at 33 MB/s | 2,981 | 110 ms | 170 ms | 0.01 |

## An hour

`scale soak --databases 400 --memory 512MiB --rate 800 --duration 60m --bandwidth 200MB --node-flags "--threads 2"` updates 477 MiB of rows on three nodes. Afterwards all 520,000 written rows were read back.

| Mean | First third | Middle | Last |
|---|---:|---:|---:|
| Log objects and segments | 171 | 167 | 163 |
| Decisions | 22 | 22 | **43** |
| All objects | 2,192 | 2,153 | 2,177 |
| Bucket bytes for each byte of rows | 1.87 | 1.70 | 1.68 |
| The largest node's memory | 309 MiB | 297 MiB | 297 MiB |

The p99 was 221 ms. A killed node's databases kept clients waiting for 2.4 s at the start, at a load average of 39, and for **8.3 s** at the end, at 95. The dead node's log was recovered in 0.4 and in 0.7 s.
Decisions stepped up once, in the 41st minute, and 22 were left when the run had ended.

A later build ran the same for 42 minutes, at a higher priority than the machine's other work, and met every bar: 23, 24 and 25 decisions, 322, 313 and 305 MiB, and takeovers of 1.4 and 1.3 s.

## More than it can carry

The local bucket can be made [finite](finite-bucket.md), wherever there is `--latency` (but not for `bench --postgres`): `--bandwidth 80MB`,
`--request-limit 150`, `--connection-limit 500`. To change that while it runs, send `PUT /_faults` a body such as
`{"capacity": {"bandwidth": 8000000, "request_limit": 150}}`. A limit that is left out goes back to its flag, and 0 lifts it.
`GET /_stats` counts `bytes_received`, `bytes_sent`, `connections`, `peak_connections` and `refused_connections`.

| Case | What happens | Bars |
|---|---|---|
| `bulk` | 400 connections load 3 GB through 80 MB/s, beside month-end at 1,000 tx/s | 40% of the link stored, at 1.6 bytes sent a byte. No loader errors. Month-end's p99 under 500 ms, and no outage of 2 s |
| `overload` | Half the peak, three times the peak, half again. The processors are the limit, unless the bucket is given one | 90% of the peak commits. The usual p99 is back in 5 s |
| `squeeze` | A tenth of the bandwidth for a minute, or with `--to-requests 150` that many requests | Commits go on in proportion, less a tenth. The usual p99 is back in 10 s |

In none may a node lose its lease. Each takes `--timeline`, `--plot FILE`, and `--node-binary PATH` to measure another build's nodes.

These are three runs of `48e2c0f`, with one of the old nodes (`c31a4db`) beside them. Every answer was right, and misses are in bold. The machine ran nothing else, but
all the cases except that at 1 GB/s ran at once, with their buckets in memory-backed files. In the first two runs its host kept it waiting for 143 and 463 core-seconds, and in the third for 10.

| `scale bulk --settle 0` | Stored (MB/s) | Sent a byte | Loader errors | Month-end's worst p99 (ms) | Longest outage (s) | The old nodes, given 15-25 s |
|---|---|---|---|---|---|---|
| 80 MB/s | 72, 72, 74 | 1.05, 1.06, 1.05 | **8**, 0, 0 | **588, 654**, 282 | 1.1, 1.0, 0.6 | 0.2 MB/s, out for 61 s, 16 leases lost |
| `--by insert` | 69, 70, 73 | 1.06 | 0, **4,742, 228** | 479, **510**, 295 | 0.8, 1.1, 0.7 | 0.3 MB/s, out for 61 s, 15 leases lost |
| `--bandwidth 20MB --size 750MB` | 17, 17, 18 | 1.08, 1.08, 1.09 | **3**, 0, 0 | **829, 693**, 311 | 1.4, 1.3, 0.7 | Nothing stored, out for 60 s, 8 leases lost |
| `--bandwidth 1GB` | 821, 855, 845 | 1.04 | 0 | 223, 206, 216 | 0.3, 0.2, 0.3 | 176 MB/s at 7.2 bytes a byte, out for 20 s |

The very first run had the full `--settle`, so its bytes include the snapshots. No new node lost its lease. The loaders' errors were 40001, but for 8 of class 53 and 7 unknown outcomes, all by INSERT.

| `scale` | Committed (tx/s) | Of the peak | 40001 after (p50, ms) | Usual p99 back in (s) | Leases lost | The old nodes |
|---|---|---|---|---|---|---|
| `overload --search-from 10000 --duration 10s` | 10,658, 9,321, 13,014 | **86, 79**, 113% | **815, 899, 656** | 5, 5, 4 | 0 | 49, 59 and 75% of peaks that were a fifth higher |
| The same, [with the batches that we then chose](what-the-safeguards-cost.md#overload-goodput-or-prompt-refusals) | 11,848, 11,197, 13,230 | 95, 93, 103% | **733, 751, 602** | Not kept | Not kept | |
| `overload --bandwidth 2MB --search-from 1600` | 4,673, 4,159, 3,674 | 151, 143, 120% | **516, 559, 464** | 5, 5, **9** | 0 | Could not carry the first 1,600 tx/s |
| `squeeze`, at 5,000 tx/s | 1,348, 1,461, 1,001 | | 452, 455, 412 | 2, 2, 2 | 0, 0, **1** | 14 tx/s, 7 leases lost |
| `squeeze --to-requests 150` | 4,939, 4,936, 4,924 | | 670, 486, 461 | 3, 2, 2 | 0 | 2,227 tx/s |

Reads cost a link almost nothing, which is how a share can pass the peak. **Refusals are not prompt** at three times the peak, and a fifth to two thirds of the excess never gets a connection.
In the squeeze to a tenth, some database went unanswered for 13, 11 and **61 s**, the last in the run that lost a lease.

**Measured again at `079c958`,** once each, with 80 to 115 other runnable threads on the 32 cores. Every answer was right, and no node lost its lease, here or in four more squeezes on the way to that commit.

| `scale` | Figures | Longest outage (s) |
|---|---|---|
| `squeeze` | 1,427 tx/s, and the usual p99 was back in 4 s | **61** |
| `squeeze --to-requests 150` | 4,740 tx/s, and back in 5 s | 2.9 |
| `bulk --settle 0` | 67 MB/s stored, 1.05 sent a byte, no loader errors, month-end's worst p99 **2,251 ms** | **3.0** |
| The same at 20 MB/s | 17 MB/s, 1.09, **1** error, **1,215 ms** | 2.0 |

In those builds a database could wait out a whole squeeze, behind one large batch of its node's log. [That is fixed](bug-one-batch-outlasted-a-squeeze.md), and one run since had a longest outage of 10 s.
Month-end is late only in the first two to four seconds of a load, while 400 connections each send a megabyte. It depends on having processors to spare. In alternate runs of
`scale bulk --settle 0 --size 1GB`, payments' p99 on that crowded machine was **717, 1,029 and 1,123 ms**, against **595, 593 and 906** for `4406a42`. Once the machine was quiet, `1c42cdc` gave
221 and 265 ms against 475 and 395, and stored 74 MB/s against 71.

The plots are of other runs of the same builds, on a machine that was shared with 40 to 80 runnable threads. There the load had a worst p99 of **1,137 ms** and an outage of **2.2 s**,
and the overload of the bucket took **7 s** to pass. Also plotted: [the old nodes under the load](plots/bulk-old.svg), [overload of the processors](plots/overload.svg),
[of the bucket](plots/overload-bucket.svg), and [150 requests a second](plots/squeeze-requests.svg).

![3 GB through 80 MB/s](plots/bulk.svg)

![The link cut to a tenth for a minute](plots/squeeze.svg)

## Checked by hand, on `dev`

- A dropped database of 200 MB had left the bucket when we looked, three minutes later.
- Of four dead incarnations, only seals and final truncation points were left.
- A result or a transaction that is over [its limit](../docs/sql.md#limits) is refused, and the node carries on.

## 4 TB, on paper

**All of this is extrapolated.** It scales the figures above to 40,000 databases at 60,000 tx/s, on 16 nodes. The largest data that we have run is 64 GB. Prices are S3 Standard's, and machines are extra.

| | | From |
|---|---|---|
| In the bucket | 4.5 TB as loaded, and 6.7 TB if all of it is updated steadily: **$105 to $155 a month** | 1.12 and 1.68 bytes for each byte of rows that do not compress |
| Disk | **500 GB a node.** It keeps whole objects, dead pages too, and fetches ahead into nine tenths | The same |
| Memory | **`--memory 20GiB`**, on a machine of 32 GB | For a node's 250 GB: 1.6 GB of interior pages, up to 1.5 GB of page index, 1 GB for the disk's directory, and up to 5 GB of changes |
| Uploads at the peak | 600 MB/s, or 38 MB/s a node | 10 KB a transaction |
| Requests at the peak | **About $60 an hour** | $40 for logs and decisions, between [8 and 50 nodes' figures](runs-on-separate-machines.md#capacity-and-cost). $20 for a snapshot of each database every 100 s, at three PUTs |
| With disks that hold a tenth | Up to 128,000 GETs a second more, or $185 an hour, and a p99 of 300 to 450 ms | `serve` |
| Filling empty disks | 25 to 40 minutes and $2 to $3, with a p99 like that meanwhile. On 200 nodes, three minutes. **So start the nodes well before month-end** | 170 MB/s a node, and a database is fetched only once it has been used |
| The busiest merchant, 110 GB | 37 minutes to load, 18 for an index, and over three hours for a backfill | The run at 20 GB |
| Its takeover | About 2 s | Level from 0.2 to 20 GB |
