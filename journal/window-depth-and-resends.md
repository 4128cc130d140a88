# The batch window, log depth and resends

Kind: decision. Area: bucket. Status: current.

Three settings trade latency for the bill. All figures are measured on a 32-core AMD EPYC virtual machine running nothing
else, at `50c5ade` unless they say otherwise, one run each:

    bucketbound bench --nodes 8 --merchants 5000 --rate 30000 --duration 6s --warm-up 2s --node-flags "--batch-window 20ms"

Latencies are in ms, for reads / local writes / payments.

## The window

| `--batch-window` | p50 | p99 | PUTs per 1,000 | $ per million |
|---:|---|---|---:|---:|
| 2 ms | 76 / 76 / 136 | 155 / 155 / 164 | 117.9 | 0.59 |
| 5 ms | 76 / 76 / 137 | 156 / 157 / 169 | 70.0 | 0.35 |
| **10 ms** | 77 / 77 / 140 | 161 / 162 / 175 | 45.7 | 0.23 |
| 20 ms | 80 / 79 / 147 | 172 / 172 / 186 | 25.7 | 0.13 |
| 40 ms | 92 / 92 / 171 | 205 / 205 / 220 | 13.3 | 0.07 |

Below 10 ms a shorter window buys almost nothing. A position is durable only when all before it are, so more writes in
flight mean waiting for the slowest of more. A busy node's PUTs per second hardly depend on its load, so at 60,000 tx/s
the bill is about half of this (24.5 PUTs at 10 ms). 20 ms is a good choice for whoever minds the bill, and this is the
one setting that operators are given.

## One write in flight, or several

| | p50 | p99 | PUTs per 1,000 |
|---|---|---|---:|
| `--log-depth 1` | 104 / 104 / 175 | 208 / 208 / 225 | 25.7 |
| Up to 64, 20 ms window | 80 / 79 / 147 | 172 / 172 / 186 | 25.7 |
| **Up to 64, 10 ms window** | 77 / 77 / 140 | 161 / 162 / 175 | 45.7 |

One at a time is simpler and holds the p99, but a transaction waits out the write in progress and then its own. For the
same bill, a pipeline is 25 ms faster.

## Resends

With `--slow-tail 0.5`, so that one request in 200 takes up to a second:

| | Offered | Committed | p99 | PUTs per 1,000 |
|---|---:|---:|---|---:|
| `--no-resends` | 30,000 | 19,893 | 3,693 / 3,777 / 3,717 | 55.4 |
| One copy when overdue | 30,000 | 30,021 | 246 / 247 / 277 | 45.9 |
| One copy, 40,000 merchants, 7 s | 60,000 | 59,879 | 257 / 259 / 317 | 24.6 |
| **Two copies** (`e2df155`), the same for 15 s | 60,000 | 59,993 | 227 / 227 / 276 | 24.7 |
| The same again | 60,000 | 59,938 | 214 / 216 / 265 | 24.7 |

Without resends some log is nearly always stalled, payments carry the stall to every node, and the clients' connections
run out. One copy missed our bar of 300 ms. So the first copy now goes with a twin: the faster of two takes 40 ms on
average and not 50 (modelled), and only overdue requests pay. Other changes lie between those two commits, so the gain
may not all be the twin's. We considered copying earlier, at the 85th percentile, and did not build it: it would repeat
15% of all requests.

## A wrong alarm

The first interactive run in this series committed 6,200 of 10,000 tx/s, with a p99 of 6 s. The cause was the load
generator: one thread, at 158 µs a transaction. With `--think` it now starts a thread per 2,000 tx/s.
