# What the fixes since a3d88760 cost

Kind: check. Area: speed. Status: done.

We ran `bench --nodes 8 --rate 60000 --duration 15s --warm-up 3s --patience 2s` three times on each release build, alternately, on a quiet machine with 32 cores of an AMD EPYC and 128 GiB. Every run's books were right.

| | a3d88760 | a6e8e079 |
|---|---|---|
| A node's processor time for each transaction, in µs | 178, 168, 174 | 194, 191, 194 |
| A payment's p99, in ms | 159.9, 157.3, 159.4 | 160.3, 158.5, 159.9 |
| The bucket's cost for a million transactions | $0.086 | $0.086 |

So a transaction takes 11% more of a processor. We did not measure which fix costs what. Two suspects are the [options that SQLite is no longer built with](bug-a-join-killed-its-node.md),
and the recorded profile, which does not know the functions that have changed since. `./optimize` has not been run again.

## With a copy of each batch

The same, with `--rate 60000,120000`. Every answer was right, and `demo` passed on both builds.

| | a3d88760 | b0a0fa8b |
|---|---|---|
| At 60,000 tx/s: µs for each transaction | 168, 167, 174 | 183, 186, 194 |
| A payment's p99, in ms | 159.0, 157.7, 159.6 | 160.8, 161.4, 161.2 |
| The cost of a million | $0.086 | $0.148 |
| At 120,000 tx/s: µs for each transaction | 154, 149, 150 | 168, 170, 170 |
| A payment's p99, in ms | 180.0, 209.2, 666.1 | 220.2, 210.7, 197.1 |
| The cost of a million | $0.044 | $0.072 |

So the processor time is 11 to 13% more, and the bill 64 to 72% more. The host withheld processors in several runs, so the p99 at 120,000 tx/s shows nothing.

## With spare segments, and the fixes of outages

The same again. The books were right in every run, and `demo` passed on both builds.

| | a3d88760 | fd569587 |
|---|---|---|
| At 60,000 tx/s: µs for each transaction | 172, 153, 167 | 204, 206, 202 |
| A payment's p99, in ms | 158.5, 157.6, 156.9 | 161.7, 160.9, 163.2 |
| The cost of a million | $0.086 | $0.148 |
| At 120,000 tx/s: µs for each transaction | 158, 147, 156 | 170, 178, 168 |
| A payment's p99, in ms | 190.8, 172.9, 180.1 | 194.3, 201.7, 187.5 |
| The cost of a million | $0.045 | $0.073 |

By the medians, the processor time is 22% more at the lower rate and 9% at the higher. We suspect [the tighter compression of segments](fewer-bytes-before-a-takeover.md), and did not measure it apart.
