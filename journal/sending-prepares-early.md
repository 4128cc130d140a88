# A prepare leaves a thin log early, and a log spaces out behind a slow PUT

Kind: decision. Area: committing. Status: current.

## Prepares

Among 200 nodes, most logs wait 60 ms between batches, to keep the bill down. Reads and writes can afford that. A payment waits for the slower of two logs and then for its decision, so it cannot.
Nearly every batch has a prepare, so hurrying those would only raise the bill. But the first arrives 24 ms into the gap on average. So a prepare now waits for a share of the gap at most, and the next gap is longer by what that took off.

`sim forecast --nodes 20 --rate 6000 --merchants 4000 --hop-micros 1500 --seconds 8`, one seed each:

| The share | p99 of reads, writes, payments (ms) | Logs' PUTs a second |
|---|---|---|
| As it was | 136, 171, 205 | 373 |
| **0.7** | 142, 165, 194 | 390 |
| 0.55 | 140, 159, 186 | 448 |
| 0.4 | 140, 152, 176 | 535 |

We chose 0.7, since the bill also misses its goal. [On 200 real nodes](month-end-over-4-tb.md#where-a-payments-time-goes), a build with this and other changes gained about 20 ms.

## One slow PUT

A log runs at most 64 positions past a PUT that has not ended, which took 640 ms. A bucket that allows a key one write a second takes no second try by then, so [the log stopped](four-tests-after-the-feed-and-the-waves.md#the-long-tail).
Once half of those positions are used, the rest are now 60 ms apart, and last for two seconds.

In `sim forecast --rate 5000 --seconds 12 --latency long-tail --writes-per-key 1`, payments' p99 fell from 308 ms to 160. That is the test `one_very_slow_put_does_not_stop_a_log`.
Other changes have altered what its seed does, so that is thin evidence. A PUT of over 2.2 s still stops the log.
