# Month-end on one machine: the highest rate, latency and cost

Kind: check. Area: speed. Status: done.

These runs are of earlier builds. [The manual](../docs/performance.md) has the current figures.

The month-end workload has 40,000 merchants with a database each, and traffic skewed by Zipf 0.8: half reads, 40%
invoices, and 10% payments across two databases. Arrivals are open loop, and latency counts from when a transaction was
due. Clients connect to nodes at random, and every answer is checked. The bucket answers in 20-80 ms and throttles by
prefix as S3 does. Nodes, bucket and load generator share one 32-core virtual machine.

```sh
cargo build --release
target/release/bucketbound suite --baseline PATH   # all cases, about two hours; PATH is first-version's binary
target/release/bucketbound suite --redraw          # only the tables and plots, from the kept reports
```

Unless another build is named, figures are of `0f62c2a`, run alternately with `4406a42` on an AMD EPYC. The old nodes ran by `--node-binary`, so both had the same
generator and bucket. The data fitted in memory. [Earlier builds' runs](earlier-benchmarks.md) are in the journal.

## The number

**120,000 transactions a second for 150 s,** through snapshots and collection, with each kind's p99 under 250 ms and every answer right. Each of three rounds held that or more.
One held 140,000. **The aim of 160,000 is missed.**

```sh
bucketbound bench --nodes 8 --rate RATE --duration 150s --warm-up 3s --patience 2s
```

The first round began at 140,000 and went up until it missed. The others began at the rate last held, and went down until one held. This is every run, in order.

| Round | Build | Offered | Committed | p99 of reads, writes, payments (ms) | Node CPU (µs) | Core-seconds taken by the host |
|---:|---|---:|---:|---|---:|---:|
| 1 | Old | 120,000 | **111,346** | **2,281, 2,281, 2,337** | 215 | 179 |
| | New | 140,000 | 139,946 | 143, 189, 223 | 166 | 3 |
| | New | 150,000 | 149,882 | **337, 368, 418** | 159 | 6 |
| 2 | Old | 120,000 | 119,926 | 186, 187, 209 | 201 | 2 |
| | New | 140,000 | **No report** | **The audit did not finish** | | About 150 |
| | New | 130,000 | 129,571 | **1,751, 1,776, 1,846** | 167 | 315 |
| | New | 120,000 | 119,939 | 93, 150, 167 | 171 | 25 |
| 3 | Old | 120,000 | 119,918 | 186, 187, 209 | 202 | 3 |
| | New | 120,000 | 119,935 | 94, 151, 167 | 172 | 24 |

- **Processor time is the limit.** At 140,000, a transaction takes 166 µs of the nodes, 31 of the generator and 4 of the bucket, which is 28 of the 32 cores. [Where it goes](the-ceiling.md).
- **So other tenants of the host decide the worse runs,** of both builds. When the host was quiet the old build held 120,000 too, with 18% more processor time.
- **One run was not audited.** A query of the audit failed, and [we do not know why](the-ceiling.md#an-audit-that-did-not-finish). In all the others every answer was right.

**Those runs were before the cluster kept its past,** which [costs about 4% more processor time](reading-the-past.md#costs). With it, three runs of 60 s at 120,000 tx/s on a busy host had
a worst p99 of 224, **319** and 215 ms. Without it, in turn with them, they had **333**, 191 and **253**.

All of these figures are from before the fixes that followed `a89d946`, [which cost 11% more processor time](what-the-edge-fixes-cost.md#with-two-copies-of-each-decision), and some of the highest rates.

## Latency and cost

Two runs of each, by `bench --nodes 8 --duration 10s --warm-up 3s --patience 2s` and the flags in the table. Bold misses its aim. Every answer was right.

| | Flags | Old | New | Aim |
|---|---|---|---|---|
| Reads, p50 (ms) | `--rate 30000` | 73, 74 | 53, 53 | 55 |
| Reads, p99 | | 158, 158 | 86, 85 | 120 |
| Slowest kind's p99 | `--rate 60000` | 186, 182 | 160, 163 | 170 |
| Node CPU (µs) | | 275, 279 | **191**, 185 | 190 |
| PUTs per 1,000 | | 24.3, 24.4 | **15.2, 15.2** | 15 |
| Slowest kind's p99, with a slow tail | `--rate 60000 --slow-tail 0.5` | 516, 493 | **232**, 210 | 220 |
| The same, with a fee row in every payment | `--rate 60000 --fee` | Not run | 168, 168 | 250, at half this rate |
| Committed at saturation, seconds late | `--rate 180000` | 112,201, 117,143 | 144,108, 160,548 | |
| Interactive payments' p99 | `--interactive --rate 10000` | 487, 479 | 294, 294 | 300 |
| The same with leased reads | and `--reads leased` | | 223, 226 | 250 |
| Leased reads, p50 | | | 2.2, 2.1 | 3 |
| A lone write, p50, over 2 s | `--nodes 1 --merchants 100 --connections 1 --mix 0/100/0 --latency 0` | 31, 31 | 0.4, 0.5 | 3 |
| The same on a 5 ms bucket | `--latency 5ms` | 31, 31 | 9.3, 9.4 | 10 |

`executemany` of 10,000 rows with a serial key took [0.6 to 0.7 s](batches-and-timeouts.md) when it was last measured. [runs-on-separate-machines.md](runs-on-separate-machines.md) has up to 200 separate machines,
and [runs-at-scale.md](runs-at-scale.md) has data beyond memory, overload and restarts.

### Latency against the bill

One setting trades them: a node's `--batch-window`, which is 10 ms by default. Each point is one run of 4 s, at 60,000 tx/s over 4,000 merchants. They are from before the sequencer
had [a shorter window of its own](the-ceiling.md#what-else-changed).

```mermaid
xychart-beta
    x-axis "Batch window, and PUTs per 1,000 transactions" ["5 ms: 25.9", "10 ms: 14.1", "20 ms: 7.5", "40 ms: 4.0"]
    y-axis "p99 of payments, and of reads (ms)" 0 --> 250
    line [152, 172, 196, 244]
    line [84, 103, 122, 161]
```
