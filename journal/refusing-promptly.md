# Refusals on account of a silent node: neither sooner nor paced

Kind: decision. Area: failover. Status: current.

## The problem

With one of eight nodes paused, clients of *other* databases waited 7.7 s, against a bar of 2 s. For the 15 s until the takeover, an eighth of the
traffic is refused and keeps coming back: a crowd that grows to some 60,000 at 30,000 tx/s (modelled). 1.1 million tries got 40001, after 66 ms at the median.

## Wrong guess: the pool is full of slow refusals

A node asked again for at least 20 ms before it refused. We thought that those tries filled the generator's 16,000 connections, and that refusing at once
(`9ca24b2`) would free them. The median refusal fell to 40 ms, though the node no longer waited at all, and the stall grew.

What runs out is the generator's CPU. `top -H` shows its lanes going from 44% of a core to 99% during the pause. So of the 66 ms, about 27 were the node's asking
again, and we put the rest down to queues in the generator. With `--lanes 10` in place of three, and the old node, the stall was 3.0 s (one run, as a diagnosis).

The seconds of stall are probably not spent in the pool either. By our reading, a lane that is behind starts at most 128 arrivals (tokio's budget for one task)
in each turn of its run queue. Three lanes with turns of 60 ms would start 6,400 a second, and 6,000-7,000 did commit at the worst. We have not tested that, and left the generator as it is.

## Options

1. **Ask again for 20 ms, then refuse,** as before.
2. **Refuse at once.** The crowd only comes back sooner.
3. **Hold each refusal for a fixed time** (reasoned, not built). A hold long enough for 16,000 connections would choke a small pool.
4. **Pace them.** A node gives 8,000 such refusals a second, and holds none for more than 500 ms. Below that rate they are immediate (`d84469f`).

The rate comes from this case, and we tried no other: seven nodes then refuse 56,000 a second, which with the healthy traffic is just under the 100,000 or so
tries that this generator can make. A weaker client, or a larger cluster, would want a lower one.

## Measured

Runs in turn on 32 cores of an AMD EPYC, of one build of `97f0803` without LTO, where `REFUSE` is `late`, `at-once` or `paced`. The flags are the suite's:

```sh
REFUSE=paced bucketbound bench --nodes 8 --rate 30000 --connections 16000 --fault pause@10s+25s --timeout 2s --tick 500ms --duration 45s --warm-up 3s
```

| | After 20 ms | At once | Paced |
|---|---|---|---|
| Others' longest stall (s) | **7.9, 8.3, 7.9** | **8.4, 8.4, 12.5** | 1.6, 1.8, **3.4** |
| The node's own databases (s) | 17.3, 18.1, 18.2 | 19.0, 18.0, 19.2 | 16.1, 16.9, 17.8 |
| p99 back after (s) | 19.5, 20, 20 | 34.5, 20, 21 | 17, 17.5, 18.5 |
| Refusals (thousands) | 874, 1,122, 1,123 | 1,203, 1,188, 1,239 | 733, 752, 713 |
| Median refusal (ms) | 76, 69, 67 | 40, 39, 44 | 219, 243, 196 |
| Node CPU (µs) | 384, 385, 387 | 379, 372, 370 | 372, 351, 368 |

Every answer was right, and nothing was given up. The machine waited 134 core-seconds for its host in the first column's first run, and 152 over the third
runs of the other two and the paced run below; otherwise 33 at most.

## Why we kept the first

Pacing was the only design to meet the bar, and we took it out again. Its rate was fitted to our own generator's processors, so the figure would have said nothing of
anyone else's clients. **The bar stays missed.**

- **Pacing met the bar in two runs of three.** The lanes are still over 90% busy, so there is little margin.
- **It does not help a smaller pool.** With `--connections 4500`, one run each, others stalled 3.0 s before and 3.5 s paced, and in the paced run the p99
  had not come back to stay by the end. We did not find out why. Both runs were worst around the takeover, when the whole crowd asks for cold databases.
- A killed node is silent too until it is given up. We did not measure the `kill` case with pacing.
