# Benchmarks of earlier builds

Kind: check. Area: speed. Status: done.

Newest first, and all measured. [runs-on-one-machine.md](runs-on-one-machine.md) has the workload and the current figures. At the time `./optimize` made a
profile-guided binary, and `cargo build --release` did not.

## After the out-of-order log

`b40ac0a` against `4406a42`, alternately, three runs each, on an AMD EPYC. Each figure is one run of 6 s. Both builds had the newer generator and bucket, by
`bench --nodes 8 --node-binary PATH --duration 6s --warm-up 2s --patience 2s` and the flags in the table. The host was busiest in the first pair. Every answer was right.

| | Flags | `4406a42` | `b40ac0a` | Aim |
|---|---|---|---|---|
| Reads, p50 (ms) | `--rate 30000` | 74, 74, 74 | 55, 55, 54 | 55 |
| Reads, p99 | | 159, 158, 158 | 90, 89, 90 | 120 |
| Slowest kind's p99 | `--rate 60000` | 181, 182, 180 | **173, 173, 172** | 170 |
| Node CPU (µs) | | 276, 283, 265 | **210, 218, 209** | 190 |
| PUTs per 1,000 | | 24.5, 24.5, 24.6 | 14.0, 14.0, 14.0 | 15 |
| Slowest kind's p99, with a slow tail | `--rate 60000 --slow-tail 0.5` | 550, 465, 403 | 205, 210, 216 | 220 |
| Slowest kind's p99 | `--rate 100000` | 223, 200, 188 | 182, 204, 184 | |
| The same | `--rate 120000` | 621, 411, 264 | **345**, 206, **600** | 250 |
| Committed at saturation | `--rate 140000` | 108,948, 113,744, 125,574 | **104,218, 127,531, 122,535** | 160,000 |
| Interactive payments' p99 | `--interactive --rate 10000` | 479, 481, 477 | **314, 303, 307** | 300 |
| The same with leased reads | and `--reads leased` | | 241, 242, 244 | 250 |
| Leased reads, p50 | | | 2.6, 2.4, 2.5 | 3 |
| A lone write, p50 | `--nodes 1 --connections 1 --mix 0/100/0 --latency 0` | 31, 31, 31 | 0.6, 0.5, 0.6 | 3 |
| The same on a 5 ms bucket | `--latency 5ms` | 31, 31, 31 | 9.9, 9.5, 9.2 | 10 |

Figures in bold miss their aim. **Latency and the bill have fallen, and the ceiling has not moved:** at saturation both builds spend about 200 µs on a transaction, and the
generator 42 more, which fills the machine. [The journal](the-ceiling.md) says where that goes.

### Sustained

`1c42cdc`, by `bench --nodes 8 --rate RATE --duration 150s --warm-up 3s --patience 2s --node-binary PATH`, in this order. We ran out of time, so the later runs were shorter, and held
fewer snapshots. **No rate has been shown for the full 150 s in three runs.** The old build was not run beside these. Every answer was right.

| Build | Offered | Seconds | Committed | p99 of reads, writes, payments (ms) | Node CPU (µs) | Core-seconds waited for the host |
|---|---:|---:|---:|---|---:|---:|
| `cargo build --release` | 110,000 | 150 | 109,915 | 121, 178, 211 | 210 | 50 |
| `./optimize` | 130,000 | 150 | 129,943 | 169, 217, **262** | 177 | 119 |
| `cargo build --release` | 110,000 | 135 | 109,910 | 104, 164, 183 | 207 | 8 |
| `./optimize` | 120,000 | 117 | 119,977 | 103, 162, 181 | 177 | 18 |
| `cargo build --release` | 110,000 | 90 | 109,946 | 107, 167, 188 | 207 | 29 |
| `./optimize` | 120,000 | 92 | 119,927 | 100, 159, 176 | 175 | 5 |

### Other cases

Measured once, and not against the old build: with a fee row in every payment (`--merchants 4000 --rate 60000 --fee`), the slowest p99 was 181 ms. On [200 machines](runs-on-separate-machines.md#restarting-200-machines)
there were 115 PUTs per 1,000. `executemany` of 10,000 rows with a serial key takes [0.6 to 0.7 s](batches-and-timeouts.md), where it timed out after 60.

**The rest of this page is older.** Its figures are of `a4399f5`, unless another build is named.

## Since the safeguards

Accounts, deadlines and flow control came after the rest of this page was measured, and [they cost something](what-the-safeguards-cost.md). These are
alternate runs on an AMD EPYC of `bench --nodes 8 --rate 60000,120000 --duration 15s --warm-up 3s --patience 2s`, and of the same with `--rate 60000 --slow-tail 0.5 --duration 12s`.
The old nodes ran by `--node-binary`. The host was quietest in the third pair. Every answer was right. The long runs below have not been repeated.

| Offered | Nodes | Committed | Worst p99 (ms) | Node CPU (µs) |
|---|---|---|---|---|
| 60,000 | `48e2c0f` | all | 184, 179, 181 | 279, 266, 248 |
| | `c31a4db` | all | 183, 181, 180 | 257, 262, 249 |
| 120,000 | `48e2c0f` | **113,456**, all, all | **1,374, 267**, 209 | 207, 196, 201 |
| | `c31a4db` | **114,385**, all, all | **1,344, 342**, 203 | 184, 183, 187 |
| 60,000, with a slow tail | `48e2c0f` | all | 297, **365, 395** | 280, 259, 280 |
| | `c31a4db` | all | 276, 294, 246 | 246, 262, 252 |

**Two bars are missed.** The median processor time is up by 3.5%, 9% and 11%, where we allowed 3%. And with a slow tail the payments' p99 is worse than it was; that of reads and writes
is 222-232 ms, against 204-249. At `d6c2b5e`, which hedges a little sooner, three more pairs gave payments **285, 452 and 359 ms** against 279, 268 and 265,
reads and writes 203-213 against 218-233, and 261-272 µs against 246-251.

Beside hostile tenants (`chaos --hostile 4 --duration 15s`), the honest merchants' p99 was 1.05, 1.05 and 1.06 times the calm one, with a bar of 1.5. No node died, takeovers
took 1.2 to 1.5 s, and nodes of 512 MiB held 774 at most. [scale.md](runs-at-scale.md#more-than-it-can-carry) has overload and a finite bucket. Refusals under overload now come later than
the table of bars says.

## The number, before

**120,000 transactions a second**, sustained through snapshots and collection with each kind's p99 under 250 ms, in two runs of three.
These are alternate runs on an AMD EPYC, of `bench --nodes 8 --rate 60000,120000 --duration 150s --warm-up 3s --patience 2s`. During each build's
first run the virtual machine waited some 400 core-seconds for its host, and under 30 in the others. Every answer was right.

| | Offered | Committed | Worst p99 (ms) | Node CPU (µs) |
|---|---:|---|---|---|
| This version | 60,000 | all | 180, 180, 180 | 249, 240, 238 |
| `first-version` | 60,000 | all | **306**, 175, 175 | 291, 287, 287 |
| This version | 120,000 | **113,452**, 119,918, 119,985 | **2,284**, 205, 200 | 195, 192, 192 |
| `first-version` | 120,000 | **105,888**, 119,741, 120,028 | **3,002, 1,091, 1,859** | 215, 209, 208 |

`ce5be55` held both rates for 40 s in three runs of three, with worst p99s of 180 and 197 ms, and 229-243 µs of CPU at 60,000. [The build before it](waves-of-aborts.md#on-eight-real-nodes) was much the same.

Part of the gain over `first-version` is in the local bucket, which [used to stall](stalls.md). Each build runs with its own.

## Against the bars

These are from an Intel Xeon, and sum up [the suite's tables](suite.md#results).

| Bar | Result | |
|---|---|---|
| 60,000 tx/s, p99 under 250 ms | 164 / 164 / 180 ms over 205 s | Met |
| A ceiling of 100,000 | 140,000 held for 8 s in three runs of three. At most about 154,000 commit | Met |
| Medians of 90 / 90 / 160 ms | 75 / 75 / 145 ms | Met |
| 250 µs of node CPU | 238-249 µs above, and **252** in the long run here. [Where it goes](cpu-per-transaction.md) | On the line |
| 40 PUTs per thousand | 27.8, or $0.14 a million | Met |
| One database, 10,000 tx/s | p99 of 99 ms | Met |
| One fee row, 6,000 payments a second | p99 of 182 ms | Met |
| Zipf 1.0; payouts over 10 databases | 80,000 and 40,000 tx/s held. With payouts, 59,000 of 60,000 commit, seconds late | Met |
| A wave over 20,000 cold databases | First requests had a p99 of 303 ms, and the others 179 ms | Met |
| Interactive: p99 of 400 and 700 ms | 304 and 492 ms at 10,000 tx/s | Met |
| Nobody starves on a contended row | Each of 16 clients committed 10-12 times in 20 s. [Some patterns still can](turns.md) | Met |
| A slow tail, p99 under 300 ms | 268 ms | Met |
| One node killed | Its databases back in 1.9 s, others stalled 0.6 s, p99 back in 3.5 s | Met |
| Twice the ceiling offered | Two small nodes that hold 25,000 commit 32,000 of 50,000, and refuse the rest in 43 ms (p99 172). Eight commit 154,000 of 240,000 in 1.8 GiB each, but the excess waits in the generator, whose 16,000 connections carry no more | Prompt refusals shown on two nodes only. Leases not checked |
| A runaway query, or a flood | The others' p99 stays under 180 ms. Cancelling takes 4 ms | Met |
| Four times PostgreSQL's best | It held 18,000 in each run, and we 140,000 | Met: over seven times |
| One node paused: others stall 2 s at most | **7.7 s**, when retries took all of the generator's CPU. [What we tried](refusing-promptly.md) | **Missed** |

**Where PostgreSQL wins.** Its reads take 2 ms, and ours 75: it does not wait for a bucket to confirm them. Its payments
take one flush (90 ms) and ours two round trips (145 ms). It also had the easier schema, with 20 or 10,000 merchants
against our 40,000. It loses on throughput, and above all on a hot row: with the fee row it missed the p99 at 5 payments a second,
against our 6,000.

## On separate machines

At 60,000 tx/s, with `ce5be55`. [fleet.md](runs-on-separate-machines.md) has the machines, higher rates, faults, **a collapse whose cure has been tried on only 100 nodes**, and what this means for 4 TB and 1,000 nodes.

| Nodes | Machines | Worst p99 (ms) | PUTs per 1,000 | Requests, an hour | Highest rate kept up with |
|---:|---:|---:|---:|---:|---:|
| 8 | 8 | 216 | 24 | $27 | 150,000 or more |
| 50 | 25 | 204 | 102 | $111 | 150,000 or more |
| 200 | 25 | **272** | 188 | $206 | 90,000 |

![200 nodes through six faults, in the run that recovered](plots/fleet-faults.svg)

## How far to trust these

- **The data fits in memory.** When the pages being written did not, six nodes committed 26,000 tx/s where they had held 55,000: see
  [the journal](snapshots-under-pressure.md).
- **Most cases ran once, for 8-45 s.** Only `month-end` and the runs under "The number" hold all of snapshots and collection. The
  exact flags are [under those tables](suite.md#the-commands), where the last of a repeated flag counts. The suite's own defaults are longer.
- **The machine's host had other tenants,** and CPU for the same load varies from 206 to 268 µs between cases. Other work took up to
  a few cores during `zipf`, `payouts`, `month-end` and the side-by-side runs.
- **The failed run at 120,000** made 358,118 retries and left a database unanswered for 18 s. It may have been [a wave of aborts](waves-of-aborts.md), since cured.
  With too much offered, the longest such waits were 4.9 s on two nodes and 11.2 s on eight.
- PostgreSQL 15 has every WAL flush delayed by 20-80 ms: see [the journal](postgres-as-a-rival.md). Its
  ladders are coarse, and its fee-row p99 rests on a few dozen payments.

The trade-offs are in the journal: [early release](early-release.md),
[the batch window, log depth and resends](window-depth-and-resends.md), [forwarding](gathering-peer-writes.md),
[chains of verdicts](chains-of-verdicts.md) and [overload](overload.md).

## Restarting every node

These came before the runs in [runs-at-scale.md](runs-at-scale.md#restarting-every-node), which describes the case.

Since the second table, [misses are smaller, connections are shared by need, and background work gives way](where-a-restart-waits.md). These are the runs from the sharing of
connections on, each on the build of its moment, with `--node-flags "--threads 2"` but for the last. No node was fenced, and every answer was right. The last was stopped after 43 s, beside a compiler, and was not audited.

| Size | Round | All have answered (s) | Longest outage under load (s) | Given up | Caught up after (s) |
|---|---|---:|---:|---:|---:|
| A tenth | Empty disks | 11.2 | 8.8 | 0 | 35 |
| A tenth | A second restart 3 s into the first | 16.5 | 16.3 | 0 | 49 |
| A twenty-fifth | Empty disks, after a hundred earlier restarts | 16.1 | 13.9 | 0 | 40 |
| A tenth | The slow sixth: three runs that held | 17.7, 14.2, 15.6 | 24, 17, 13 | 0 | **Not in 75**, 78, 52 |
| A tenth | The slow sixth: three that did not, each with a node's log on that sixth | 16.4, 21.9, 18.5 | **43, 52, 52** | **5,346, 21,463, 5,291** | **Not in 100 to 120** |
| A third, on 16 nodes | Empty disks | 16.6 | Not reported. The queue reached 17 | **At least 9** | Not seen |

The earlier runs follow. Each row is one run, with misses in bold. No node was fenced in any. The load gives a transaction up after 30 s. A database's outage includes its transactions' wait for one of the load's connections, and a retry waits again.

| Size | Round | All have answered (s) | Longest outage under load (s) | Given up | Caught up after (s) | Load average |
|---|---|---:|---:|---:|---:|---:|
| Full: 50 nodes, 40,000 databases, 10 GB, 30,000 tx/s | Empty disks | **20.1** | **42** | **3,779** | 86 | 53, alone |
| | Then the slow sixth | **40** | **161** | **2.1 million** | **Not in 170** | 76, alone |
| A tenth, on 5 nodes | Their old disks | 12.0 | 8.4 | 0 | 32 | 111 |
| | At once after that, empty disks | **29** | **50** | **4,410** | 98 | 106 |
| | Then a second restart 3 s into the first | **34** | **58** | **1,109** | 142 | 78 |
| | Then the slow sixth | **The busiest, not in 60** | | | | 110 |
| A tenth, on 5 nodes | The slow sixth, as the first restart | **34** | **99** | **162,000** | **Not in 120** | 65 |
| A tenth, on 20 nodes | Empty disks | **23** | **41** | **354** | 108 | 123 |
| A twenty-fifth, on 2 nodes | Empty disks, after a hundred earlier restarts | 18.9 | **26** | 0 | 46 | 119 |

```sh
bucketbound scale restart --rounds empty,slow --round-limit 170s    # the full size: 11 minutes of 32 cores
bucketbound scale restart --nodes 5 --merchants 4000 --size 1GB --rate 3000 --askers 200 --bandwidth 20MB --connection-limit 400 --round-limit 150s
```

The builds were without LTO. The smaller runs shared the machine, and all but the one that began with the slow sixth came before the last changes to the prefetcher and to reading large chunks of log. The run that stopped for the busiest database was not audited. In the
others every answer was right. 200 nodes were not run at full size on one machine, and [on 200 machines they failed](runs-on-separate-machines.md#restarting-200-machines).

- **With empty disks,** half of the databases had answered after 12.6 s, and the load's queue was 19 s long at the most. What was given up is 0.15% of what was offered until it had caught up.
  The nodes fetched 640 MB of manifests, 710 MB of logs and 11.4 GB of pages. Before this work the same case took 75 s, and gave up a million.
- **With the slow sixth,** the cluster committed 10,000 to 20,000 tx/s of the 30,000 to the end, while the link was mostly idle. Prefetching and snapshots
  filled that sixth's 20 MB/s, in both directions.
