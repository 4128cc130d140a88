# Imitating real buckets

Kind: decision. Area: testing. Status: current.

Our bucket answered every request evenly in 20-80 ms, gave each of 256 prefixes a partition of its own, and forgot deleted keys. Real buckets do none of that,
and behind a proxy that imitated them the cluster missed its target or did not recover. So the local bucket and the simulator now share one set of habits, in `lab/src/bucket/habits.rs`.

| `--latency` | PUT and DELETE: p50, p99, p99.9 (ms) | GET |
|---|---|---|
| `s3-fast` | 30, 88, 200 | 15, 73, 200 |
| `s3` | 70, 137, 200 | 27, 113, 200 |
| `s3-slow` | 100, 195, 274 | 50, 160, 274 |
| `long-tail` | 35, 301, 569 | 18, 247, 569 |

The PUTs, and the first two GET figures of `s3`, are those of the earlier proxy, which took them from published measurements. The other GETs are assumed,
and so is a LIST, at a GET and half of its median. Between the figures a curve is log-normal. Delays are independent, which flatters hedging and [carrying](carrying-batches.md).

## Timing on the simulated clock

A busy machine adds more to a p99 than most changes to the protocol take away. `sim forecast` runs the month-end mix on real nodes whose work takes no time, and checks every balance at the end.
Before any change to the protocol, payments' p99 and the bill compared like this:

| | Real processes | Simulated |
|---|---|---|
| 8 nodes at 60,000 tx/s | 171 ms | 164 |
| 3 nodes at 5,000 tx/s | 174 | 163 |
| The same on `s3-fast`, `s3`, `s3-slow` | 161, 259, 396 | 165, 279, 397 |
| On `long-tail`, and with one write a second to a key | 232, 902 | 321, 1157 |
| 3 nodes at 200 tx/s | $1,700 a month | $1,674 |
| 200 nodes at 60,000 tx/s, 1 ms a hop | $127 an hour | $131 |
| The same | **284 to 304 ms** | **184** |

Our `long-tail` is harsher than the proxy's, probably between the median and the 99th percentile.
**On 200 real nodes, 100 ms of a payment's p99 were not the protocol's waits.** Those nodes had two threads, spent 860 µs on a transaction, and some ran at half speed.
We take that for the cause, but have not shown it.

## One partition

With their share of one partition (`--nodes 20 --rate 6000 --one-partition=10`), payments' p99 was 2.3 s, and 1.7 s after carrying. This is not mended.
Deletes take half of the writes that are admitted, and once any request is refused, each stream of batches drops to an eighth of what its node has had accepted: the sequencer wrote 8 objects a second.
A gap that grows and shrinks by steps, and deletes that wait while the bucket refuses, are the things to try.
