# What the fixes at the edges cost the month-end run

Kind: check. Area: speed. Status: done.

In the end [it is 11% more processor time](#with-two-copies-of-each-decision), so 120,000 tx/s needs a quiet machine. An earlier 14 to 16% was mostly a stale profile.

We compared `a89d946`, from before the fixes, with `daa9c56`, by three runs of each in turn on 32 cores:

```sh
cargo build --locked --release -p bucketbound
target/release/bucketbound bench --nodes 8 --merchants 40000 --rate 120000 --duration 30s --warm-up 3s --patience 2s
```

| Build | Processor time per transaction (us) | Worst p99 (ms) | Waited for the host's processors (s) |
|---|---|---|---|
| `a89d946` | 177, 174, 174 | 222, 171, 189 | 86, 30, 43 |
| `daa9c56` | 201, 199, 199 | **2,077**, 226, **275** | 68, 17, 69 |

**The fixes cost 14% more processor time, and two runs of three missed 250 ms.** In the worst, 30,569 transactions were given up and a database went unanswered for 10.2 s.
We have not found why, and kept no logs of it. Every answer was right in all six runs. A release build from scratch takes 724 s, where it took 550.

These are likely causes of the processor time. None has been measured by itself.

- **No worker goes on standby,** which [had saved time below saturation](bug-standby-strands-a-request.md).
- **Panics unwind** in release builds, where they used to abort.
- **The new checks** that came with the fixes.
- **The profile in `.cargo` predates the fixes.** A function that has changed is compiled as if there were no profile, until `./optimize` records one again.

## The run that gave up

The 10.2 s is not one wait. No transaction of that command can take over 7 s, which is its patience and one timeout. The generator counts an outage from a transaction that it gave up until the database next answers,
and a quiet merchant may not be asked again for seconds.

What needs explaining is a queue of 2 s. The generator gives up a transaction that has waited that long for a connection, and 30,569 are a quarter of a second of the load. A build from before the fixes had
[the same p99 of just over 2 s](runs-on-one-machine.md) when it waited long for the host's processors. None of the three later runs, on a quieter host, gave anything up. That points to a shortage of processors, which
the fixes made more likely, but does not prove it. We have not shown it in the simulator.

## After the harder fixes

The same comparison with `6d2203e`, which has format 10, reruns, purges and the new rules for sick nodes. The profile is still the old one.

| Build | Processor time per transaction (us) | Worst p99 (ms) | PUTs per thousand | Waited for the host's processors (s) |
|---|---|---|---|---|
| `a89d946` | 178, 178, 175 | 174, 169, 167 | 8.1, 8.1, 8.1 | 8, 2, 6 |
| `6d2203e` | 207, 204, 208 | **284**, 237, **262** | 7.9, 8.0, 7.9 | 9, 3, 11 |

**All the fixes together cost 16% more processor time, and two runs of three again missed 250 ms.** No transaction was given up, no database waited for over half a second, and every answer was right.

## With a new profile

`./optimize` found that the old profile overlapped a new one by only 46%. `eec2e9b6` has the new one, and the code of `014a0f47`, before format 11.

| Build | Processor time per transaction (us) | Worst p99 (ms) | PUTs per thousand | Waited for the host's processors (s) |
|---|---|---|---|---|
| `a89d946` | 180, 177, 176 | 191, 168, 167 | 8.0, 8.1, 8.1 | 13, 1, 3 |
| `eec2e9b6` | 180, 181, 183 | 176, 178, 178 | 8.1, 8.1, 8.1 | 1, 1, 1 |

**Those fixes cost 2% more processor time, and about 10 ms at p99.** No transaction was given up, and every answer was right.

## With format 11

`a19941e6` has the fixes that came with format 11, and a profile that was recorded on them.

| Build | Processor time per transaction (us) | Worst p99 (ms) | PUTs per thousand | Waited for the host's processors (s) |
|---|---|---|---|---|
| `a89d946` | 175, 173, 173 | 171, 167, 167 | 8.1, 8.1, 8.1 | 22, 9, 2 |
| `a19941e6` | 186, 185, 183 | 185, 192, 181 | 8.1, 8.0, 8.1 | 7, 14, 1 |

**All the fixes together cost 7% more processor time, and about 18 ms at p99.** No transaction was given up, no database waited for over 0.3 s, and every answer was right.

## With two copies of each decision

`0109f06a` [stores each decision twice](bug-one-copy-of-a-decision-was-not-enough.md). Its profile is still that of `a19941e6`. What a node does has since changed only while many nodes are slow.

| Build | Processor time per transaction (us) | p99 of payments (ms) | Median payment (ms) | Waited for the host's processors (s) |
|---|---|---|---|---|
| `a89d946` | 174, 176, 173 | 189, 197, 168 | 136, 142, 129 | 47, 45, 4 |
| `0109f06a` | 194, 190, 195 | **2,118**, 226, **276** | 766, 162, 172 | 119, 7, 26 |

**All the fixes together cost 11% more processor time, and two runs of three missed 250 ms.** The first fell behind, as [one did before](#the-run-that-gave-up), and again had waited long for the host's processors.
It gave up 26,997 transactions, and 98,520 tries got 40001. Every answer was right, and the books balanced, in all six runs. We have not measured how much of the last 4% is the second copy, and how much the older profile.

The last code, `fad96f9d`, then ran alone on another machine of 32 cores, with no `a89d946` beside it. Nothing was given up or retried, and every answer was right.

| Offered | Processor time per transaction (us) | p99 of payments (ms) | PUTs per thousand |
|---|---|---|---|
| 120,000 tx/s, as above | 153, 158, 157 | 172, 173, 174 | 8.3, 8.2, 8.2 |
| `bench --nodes 8 --rate 60000` | 195, 195 | 170, 169 | 16.4, 16.4 |
