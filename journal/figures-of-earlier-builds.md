# Figures of earlier builds

Kind: check. Area: speed. Status: done.

The manual gave these figures until it was [written from one build](figures-of-one-build.md). They are of several builds, and many are single runs. [The manual](../docs/performance.md) has the current ones.

Nothing here ran on real S3. The bucket is our own server, which answers in 20-80 ms and throttles each prefix as S3 does. Bills are worked out from counts of requests, at S3 Standard's prices.

The *month-end* workload has 40,000 merchants with a database each, and traffic skewed by Zipf 0.8. Half of the transactions are reads, 40% write an invoice, and 10% are payments across two databases.
Arrivals are open loop, and latency counts from when a transaction was due. Clients connect to nodes at random. Every answer is checked, and in these runs every one was right.
The target is a p99 under 250 ms for each kind of transaction.

## Eight nodes on one machine

The nodes, the bucket and the load generator shared one 32-core virtual machine, and the data fitted in memory. These are three runs of a release build of `fd569587`.
[The journal](what-the-fixes-cost.md) compares them with the last release.

```sh
bucketbound bench --nodes 8 --rate 60000,120000 --duration 15s --warm-up 3s --patience 2s
```

| Offered | p99 of reads | Of writes | Of payments | Nodes' processor time per transaction | Bill per million |
|---|---|---|---|---|---|
| 60,000 tx/s | 87 to 88 ms | 145 to 146 ms | 161 to 163 ms | 202 to 206 µs | $0.15 |
| 120,000 tx/s | 102 to 111 ms | 170 to 181 ms | 188 to 202 ms | 168 to 178 µs | $0.07 |

**Apart from these, [the 4 TB](#200-nodes-over-4-tb) and [the restarts](#a-restart-of-every-node), the figures on this page are from format 12 or earlier.** Format 13 stores each batch twice, so expect a bill about two thirds higher, and a tenth to a fifth more processor time.

On `cfc97ab0`, one run of 150 s held 160,000 tx/s, at 136, 196 and 227 ms, and its largest node took 3.2 GiB. With a busy host that rate had a p99 of **1.2 s,** and 180,000 missed the target in both of two runs.
Processor time is the limit, so lower `--rate` on fewer cores.
Pipelines and prepared statements cost about a tenth more than plain text at most. TLS adds 5 to 20 µs to a request, and a merchant's role 10 to 25. [The journal](one-thread-for-each-kind-of-work.md#other-interfaces) has those runs.

| Other flags for `bench --nodes 8` | Result |
|---|---|
| `--rate 30000 --interactive --duration 10s` | Payments' p99 was **409 and 289 ms,** at about 740 µs a transaction and 70 PUTs a thousand |
| The same, and `--reads leased` | **327 and 268 ms** |
| `--rate 60000 --feed` | The fleet's change feed was 0.7 s behind at the median, and 1.0 s at worst. It took 10% and 13% more processor time |
| `--rate 60000 --stored-code`, where each write is a function or a `CALL`, under an `updated_at` trigger | 157 ms and 179 µs, in one run |
| `--merchants 1 --mix 55/45/0 --connections 6000`, on `--nodes 3 --node-flags=--threads=4` | One database saturates at **34,000 to 39,000 tx/s,** in [three runs](batches-merges-and-gets-beside-the-release.md). Its queued writes are merged, unless the feed captures them or it has locked rows |

## 200 nodes over 4 TB

This is one run of a release build of a draft of `891157eb`, by [the command below](#on-many-machines). The nodes shared 50 virtual machines of 8 cores, whose traffic goes through tunnels that use their own cores. The bucket had 181 more.
**Their hosts withheld over a fifth of the nodes' processor time,** and the map [handled that badly](bug-the-map-strikes-off-every-spare.md). It now replaces owners less often, which has not been run at this size. Nearly all of the 4.1 TB was old invoices, and the busiest database had 108 GB.
Latencies include the wait for one of the load's connections. [The journal](where-the-time-goes.md) says where the time went.

| At 60,000 tx/s | Measured | Target |
|---|---|---|
| p99 of reads, writes and payments over ten minutes | **30 s each, with 0.4% given up.** The best minute had about 430 ms | 250 ms |
| Bucket requests | **$137 an hour** | $70 |
| Groups that moved | **Each about three times** | 1% |
| The busiest owner killed: a database's longest outage | **17 s** | 3 s |
| Every node restarted with an empty disk: the same | **61 s,** and the load had not caught up after 45 | 15 s |
| The audit | Every answer was right, with 21.6 million writes | |

With the data in memory, the same machines had 370, 431 and 527 ms for 50 s, at $59 an hour.
On steadier hosts, and before there was a map, [the ten minutes had 180, 227 and 301 ms](month-end-over-4-tb.md), and the cluster saturated near 182,000 tx/s. **We aim at 250,000 tx/s within the target.**

More nodes than the load needs cost more and are no faster. A lightly used log waits up to 60 ms for more commits to share a write, where a busy one waits 10 ms.

## One failure

One of 8 nodes fails at 60,000 tx/s, and all clients share one pool. These are runs of `fbc0840f`, built with `--profile quick`, on one 32-core virtual machine that ran nothing else.
No transaction was given up, and no healthy node was replaced.

```sh
bucketbound suite kill pause pause-sequencer cut bucket-cut limp throttled throttled-more pause-among-200 \
    --document failures.md -- --warm-up 4s --duration 16s
```

| The node | Its databases' longest wait (s) | The others' (s) | Seconds with the others' p99 over 250 ms | Median refusal (ms) |
|---|---|---|---|---|
| *The target* | *3* | *1* | *4* | *5* |
| Is killed | 1.49, 1.56, 1.27 | 0.48, 0.60, 0.46 | 1, 1, 1 | 0.7, 0.9, 0.7 |
| Is paused | 2.95, 2.71, 2.82 | 0.69, 0.74, 0.65 | 3, 3, 3 | 3.1, 4.4, 2.7 |
| Is paused, and is the sequencer | 2.69, **3.04, 3.18** | 0.65, 0.77, 0.71 | 3, 3, 4 | 4.6, 4.9, 4.3 |
| Is cut from its peers | 2.63, 2.87, 2.70 | 0.68, 0.59, 0.62 | 3, 3, 3 | 1.8, 2.1, 1.2 |
| Is cut from the bucket | 2.41, 2.52, 2.47 | 0.56, 0.60, 0.59 | 1, 1, 2 | **5.1, 5.0, 5.3** |
| Runs for a tenth of the time, where the first target is 10 | 3.30, 3.48, 3.21 | 0.95, **1.13,** 0.68 | 3, 4, 4 | 4.3, **6.9, 5.5** |
| Is paused, and is the sequencer of 200 nodes at 5,000 tx/s | 2.06, 2.34 | **1.12, 1.13** | 1, 2 | 0.5, 1.6 |

![Commits and p99 in each half second after one node fails](one-failure.svg)

Waits include the wait for a connection, and clients' pauses of up to 0.3 s between tries. One refusal in ten took over 8 to 35 ms on 8 nodes.
The table leaves out clients that are connected to the failed node itself, and the plot includes them. Those of a paused node wait for their own timeout, here 5 s. Those of a limping one stay slow.

When the bucket answers 3% of requests with 503, payments' p99 is 192 to 195 ms, in three runs. With 10% it is 230 and 242 ms.

## A restart of every node

Each row is three runs of `scale restart` on a quiet machine: [of 0.2.0's format](fewer-bytes-before-a-takeover.md#on-real-processes) at the full size, and [of a `quick` build](restarts-with-few-owners.md) at half. Its full size is 50 nodes with empty disks, 10 GB, 30,000 tx/s and a bucket of 200 MB/s. The guarantee is 30 s.

| Round | Size | Longest outage of a database (s) | Transactions given up |
|---|---|---|---|
| A second restart 3 s into the first | Full | 19.2, 22.8, 19.4 | 0, 0, 0 |
| The same | Half | 28.6, 27.8, **33.5** | **48,** 0, **7** |
| After that, a restart while a sixth of the keys have a tenth of the bandwidth | Half | 23.6, 29.1, 29.3 | 0, **11,** 0 |

## Moving in

These ran on the same kind of quiet 32-core machine, built with `--profile quick`, which takes more processor time than a release build. PostgreSQL 15 shared the machine, and the imports kept both sides' data in memory.
`measure` is `crates/bucketbound/tests/import/measure`.

| Command | Result |
|---|---|
| `measure load 1000` | 1,000 schemas, with 79 million rows and about 10 GB in all, were imported and compared in 79 s. One run |
| `measure follow 10000 20000 30000` | Under month-end on 1,000 merchants, `--follow` was 5 s behind at first, and then 2 to 2.5 s at up to 20,000 tx/s. **At 30,000 it fell behind,** to 6 s in 15 s. The cutover then took 5.0 s. One run |

## Loads and reports

The loads are three runs of a release build of `cfc97ab0`, on the machine of the first section. The reports ran on a busy machine, with `--profile quick`.

| Case | Command | Result |
|---|---|---|
| [One COPY into an empty table with a random unique key](loading-in-key-order.md#side-by-side) | `bucketbound scale keys --size 500MB --batches 2` | 45 to 47 MB/s, uploading 2.4 bytes a byte |
| Batches of 10 MB into that table, on a cold node | The same | 5.3 to 6.2 MB/s, uploading 8.1 to 8.5 bytes a byte. A larger table is slower, since a batch rewrites much of the index |
| [113 reports beside PostgreSQL 15](reports-of-other-shapes.md) | `ROWS=100000 cargo test --release -p bucketbound --test answers reports -- --nocapture` | The median took 1.9 times PostgreSQL's processor time. **Three took over five times,** and the worst, a `CUBE`, 9.7. The command gives times by the clock |

With a release build, [small prepared writes and joins](runs-of-writes.md#other-statements) took 0.3 to 0.6 of PostgreSQL's processor time, a result of 2,000 wide rows 0.8, and scans of `numeric` or `jsonb` about 1.8 times.

## Locks and indexes

These are from a few cores of a busy machine, unless a row says otherwise.

| Case | `bucketbound` | Result |
|---|---|---|
| [Workers with `SKIP LOCKED`](shorter-waits-for-interactive-steps.md#figures) | None: 16 psycopg clients of `dev`. `cargo test --test row_locks -- --nocapture` simulates them | 134 to 142 jobs a second, or 248 to 267 with leased reads |
| [32 clients lock one row](shorter-waits-for-interactive-steps.md#figures) | `bench --nodes 3 --merchants 3 --rate 1 --contenders 32 --think 0s` | 17 to 18 commits a second in a dev build, and waits of up to 2.2 s. With `--postgres --isolation read-committed`, 19 and 11 s |
| [Eight clients pay between one pair of merchants](provisional-answers.md#figures), with locks | None: psycopg clients of `dev`. `cargo test --test provisional -- --nocapture` simulates them | 5.6 to 5.9 commits a second in a dev build, or 47 to 50 with [provisional answers](../docs/transactions.md#provisional-answers) |
| An index on 3 GB, beside 1,600 tx/s | `scale large --large 3GB --memory 512MiB --backfill 50MB --duration 10s` | 22 to 28 s, at a p99 of 169 ms and a longest wait of 0.4 s. `VALIDATE`: 5 s and **309 ms.** A takeover: **4.0 s.** One release run on the quiet machine |
| [A cursor over 1 GB](streaming-results.md) | `scale large --large 1GB --memory 256MiB` | The first rows after 0.11 s, and the last after 26 s |
| [An index on 20 GB](an-index-beyond-the-caches.md) | `scale large --rate 400 --node-flags "--cache-size 3GB"` | 13 to 15 minutes, at a p99 of **337 ms** and a longest wait of **1.06 s.** On three cores of a busy machine, and so at a quarter of the usual rate |

## Many databases

These are single runs on 8 nodes, built with `--profile quick`. They had 24 cores of one machine, and [overlapped in part](a-million-databases.md#with-40000-in-use).

```sh
bucketbound scale fleet --askers 4000 --node-flags "--memory 6GiB"
bucketbound scale fleet --idle 0 --rate 2000 --duration 10s --back-up --node-flags "--memory 2GiB --snapshot-after 20s"
```

| | 40,000 merchants | The same, and 960,000 empty databases |
|---|---|---|
| Worst p99 at 60,000 tx/s, both from the first command | 165 ms | 186 ms |
| From a restart with empty disks until every merchant has answered | 5.2 s | 5.8 s |
| PUTs and LISTs for that, apart from logs and snapshots | 12,880 | 12,360 |
| Listing all after a restart, and while others are being created | 0.76 and 1.7 s | 2.6 and 3.8 s |
| A first backup, and one with nothing changed | 73 s and 381,000 requests, then 6.5 s and 645 | Not run |

Creating the 960,000 took 114 s, and a node then peaked at 4.1 GiB. In 20 idle seconds, no request concerned any single database. Each gets a look for late uploads after a day, and at doubling gaps from then on.
In `scale purge`, deleting one row in each of 100 databases uploaded 0.7% of their data. Their [purge](../docs/history.md#erase-a-merchant-for-good) uploaded 110%.

## Data beyond memory

`scale uploads` runs 5,000 tx/s over 2 GB in 200 databases, on one node. It keeps emptying the kernel's cache, so that misses go to the disk, which was a virtual one. These two runs shared the other 8 cores of that machine.

| `--memory` | Uploaded for a transaction | Its processor time | Worst p99 |
|---|---|---|---|
| 16 GiB | 5.3 KB | 278 µs | 169 ms |
| 512 MiB | **7.06 KB,** where we aim at 7 | **1,068 µs,** where we aim at 1.5 times the above | **10 s** |

**So leave the kernel memory for the disk cache.** With that, [a smaller run](what-a-transaction-uploads.md#at-the-full-size) took 1.6 times the processor time, and its p99 did not change.

`scale billing` serves 2 GB of wide invoices with uuid keys, all equally busy, from one node of two threads with `--memory 256MiB`. Half of its transactions write. Each row is the worst of three runs of a release build, on a quiet machine of 32 cores that ran the rows side by side. Figures are for a transaction, and every answer was right.

| Flags | Worst p99 | Processor time | Read from the device | GETs | Uploaded |
|---|---|---|---|---|---|
| `--memories 256MiB --rates 500,1000,1500,2000,2500,3000 --duration 15s`, at 1,500 tx/s | 97 ms | 887 µs | 12 KB | 0 | 6.7 KB |
| The same, at 3,000 tx/s | 108 ms | 699 µs | 17 KB | 0 | 7.0 KB |
| `--memories 256MiB --rates 300 --duration 30s --node-flags=--cache-size=400MB` | 240 ms | 1,402 µs | 14 KB | 0.74 | 6.2 KB |
| `--memories 8GiB --rates 500,1500 --duration 20s`, at 1,500 tx/s, all in memory | 96 ms | 284 µs | 0 | 0 | 5.8 KB |

The runs are short, so they hold little compaction. `bench --keys uuid` gives month-end such keys.

`scale waking --size 640MB --quiet 1s,100s` times each such database's first answer on a node that has started with an empty disk. After 100 quiet seconds the slowest of 64 took 191 ms, and after one second **667 ms,** where we aim at 450. That is [one run](waking-idle-databases.md) of a development build on a busy machine.

In `scale successor --large 2GB --rate 2000 --duration 60s`, the owner of a database four times its memory is killed. The longest wait was 1.1 s. From 5 s on, the p99 was 94 ms, as it had been before.

## Stored code and rights

These ran on two cores of a busy machine, with a dev build and two nodes of one thread each. Each is three runs, alternating where two things are compared. Trust the ratios more than the times.

| Load | Result |
|---|---|
| A function that draws a gapless invoice number on one merchant, from 400 clients of `pgbench` | 4,350 to 4,930 a second, with no gap |
| Half reads and half writes from 80 clients, as a merchant's role and as `postgres` | About 1.15 times the processor time for a role with all rights on its database, and 1.2 to 1.6 times for one with grants on tables. This includes logging in |

## The protocol's own waits

The simulator runs real nodes on a clock of its own, where work takes no time. So these are the waits for the bucket and the network alone, and real machines add to them.
Each row is one run, of `6f5a59c7` unless it says how many own, with simpler statements than the month-end's, and too short for most snapshots.
The bucket's delays are independent, which flatters a node's repeats of slow requests.

```sh
cargo run -p sim -- forecast --rate 5000 --seconds 15 --latency s3
```

| Nodes | tx/s | Flags | The bucket's PUTs: p50, p99, p99.9 (ms) | p99 of reads, writes, payments (ms) | Requests |
|---|---|---|---|---|---|
| 8 | 60,000 | `--merchants 40000 --seconds 3` | Evenly from 20 to 80 | 80, 120, 135 | $20 an hour |
| 200, of which 16 own | 60,000 | `--merchants 10000 --seconds 2 --hop-micros 1000` | The same | 85, 134, 147 | $67 an hour |
| 3, of which one owns | 200 | `--seconds 60 --owners 1` | The same | 141, 146, 199 | $852 a month |
| 3, of which one owns | 200 | The same, and `--latency s3` | 70, 137, 200 | 74, 199, **281**. Reads' median is 38 | $1,005 a month |
| 3 | 5,000 | `--latency s3-fast` | 30, 88, 200 | 64, 89, 110 | $8.70 an hour |
| 3 | 5,000 | `--latency s3` | 70, 137, 200 | 107, 168, 195 | $7.70 an hour |
| 3 | 5,000 | `--latency s3-slow` | 100, 195, 274 | 141, 228, **254** | $7.50 an hour |
| 3 | 5,000 | `--latency long-tail` | 35, 301, 569 | 85, 107, 139 | $9.00 an hour |
| 3 | 5,000 | The same, and `--writes-per-key 1` | The same | 108, 127, 165 | $7.60 an hour |

**A new S3 bucket is one partition,** which is too little for 200 busy nodes: with their share of one, 20 nodes had a payments' p99 of 1.7 s.

## Last measured on earlier builds

These have not been run again on the present code, and most are single runs on a shared 32-core machine. Take them as a guide. Each link gives the build, the full command and every run.

| Case | `bucketbound` | Result |
|---|---|---|
| [A fee row that every payment updates](runs-on-one-machine.md#latency-and-cost) | `bench --nodes 8 --rate 60000 --fee` | p99 of 168 ms |
| [PostgreSQL 15, with each WAL flush delayed by 20-80 ms](suite.md#side-by-side) | `suite postgres-serializable postgres-repeatable-read` | It meets the target up to 1,000 tx/s at SERIALIZABLE, and 18,000 at REPEATABLE READ. Its median latency is lower than ours: 2 ms for reads, and 80 to 100 ms for payments |
| [The first read of a cold database](runs-at-scale.md) | `scale cold` | p99 of 706 ms at 1 MB, and 768 ms at 10 GB |
| [30 GB behind caches of 3 GB](runs-at-scale.md#serving-30-gb) | `scale serve` | At 3,000 tx/s, p99 of 312 ms for skewed traffic and 443 ms for even traffic |
| [One database of 20 GB](runs-at-scale.md#one-very-large-database) | `scale large` | 407 s to load, 198 s for an index without `CONCURRENTLY`, and a longest wait of 2 s when its owner is killed |
| [Loading through a link of 80 MB/s](runs-at-scale.md#more-than-it-can-carry) | `scale bulk` | 67 to 74 MB/s stored, at 1.05 bytes sent for each |
| [An idle cluster](runs-at-scale.md) | `scale idle` | 0.94 requests a second for each node, with 100 databases or 40,000. Creating the 40,000 took 18 s on 8 nodes |
| [Adding a column to 40,000 databases](migrating-the-fleet.md) | `migrate` | 31 s, beside month-end at 30,000 tx/s |
| [Summing 40,000 merchants' balances](checking-the-past.md#query) | `query` | 9 s, on four nodes that also served 8,000 tx/s. It now logs in to each database, which takes longer |
| [The same through a fleet table](fleet-tables.md#figures) | None: `psql` | 0.8 to 1.4 s on eight nodes, and 6 to 9 s if they are all closed |
| [Writes that read a shared table](shared-databases.md#figures), which changes once a minute | None: `pgbench` | p99 of 153 to 160 ms at 1,000 tx/s, where other writes have 144 to 146 |
| [Copying a database](copies-and-backups.md) | None: `CREATE DATABASE ... TEMPLATE` | 0.24 to 0.54 s, from 57 KB to 587 MB |

## On many machines

This was the command of the 4 TB.

```sh
bucketbound fleet --host $(hostname) --bucket-hosts b0,b1,... --node-hosts n0,n1,... --generator-hosts g0,g1,... \
    --dir /var/tmp/fleet --results results --password ... --seed 7 --nodes 200 --node-flags "--threads 4 --memory 6GiB --cache-size 4GiB" \
    --old-invoices 4TB --keys uuid --customers 50000 --runs 4 --rate 60000 --connections 18000 --lanes 2 --style pipeline \
    --warm-up 5s --stages calm:40s@15000,calm:30s,calm:10m,kill:20s,restart:45s

# Once they have ended, copy each machine's results into a folder of its own under all/
bucketbound fleet --report --results all
```
