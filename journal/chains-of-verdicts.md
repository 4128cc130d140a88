# Deciding a chain of payments at once

Kind: decision. Area: committing. Status: replaced.

**Problem.** Two small nodes under overload committed half of what they could, with their threads only 70% busy. Their
logs lagged by a normal 60 ms, but each had about 1,200 transactions in doubt, for up to 0.8 s. On a busy shard each
payment follows the one before, and a verdict went from its coordinator to the next by a message. So a chain advanced by
one link per message delay, and once a busy scheduler made that a few milliseconds it fell behind for good.

Measured on a shared machine, one run each, with the variants of a row running at once:

    bucketbound bench --nodes 2 --merchants 5000 --node-flags "--threads 2" --connections 16000 \
      --rate 45000 --retries 0 --patience 1s --duration 4s --warm-up 3s

| Tried | Offered | Committed without | With it | |
|---|---:|---:|---:|---|
| Pace admission at 4 or 2.5 ms of timer lateness, not 12 | 55,000 | 15,000 | 16,000-17,900 | Our first guess: the scheduler |
| Pace admission while verdicts are late | 40,000 | 14,400 | 5,500-7,400 | Refusals in 100 ms, but they used up the CPU |
| **Tell every peer what each record lists** | 45,000 | 15,300 | **29,000** | CPU is the limit again |

Once a record is in the bucket, its coordinator sends the listings to all peers. Each node then applies the coordinator's
own rule (listed, and all that it follows committed) to the whole chain. It concludes only commits, and the ordinary
messages and the forcing of verdicts remain, so a lost listing costs only time. The messages grow with the square of the
cluster, so they are sent only with up to 32 nodes. That bound is a guess. Larger ones
[have a teller](forcing-storms.md).

On a quiet 32-core machine with 8 nodes and Zipf 1.0, 80,000 tx/s had a p99 of 613 ms at `50c5ade` and 183 ms at
`e2df155`. The change to admission in [overload.md](overload.md) lies between those too, and we did not measure the two
apart. Payouts over ten databases were worse at `e2df155` (21,000 of 40,000 tx/s committed, against all), in a run
whose host was short of cores. We have not told that apart from a regression.
