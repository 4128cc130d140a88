# Steady owners on sixteen machines

Kind: check. Area: speed. Status: done.

## The questions

One machine cannot answer these, since its processes all stall together.

1. How late do timers run on virtual machines whose hosts withhold processors? Is it one processor or the whole machine, and does a late machine stay late? The map's thresholds depend on that.
2. Does a map that follows load and lateness hold each kind's p99 under 250 ms on sixteen of them, and up to what rate?

## How hosts withhold time

On twelve machines of 8 cores, a thread on each processor worked for 0.4 ms and slept for 0.6, for 90 s. A stall is a turn that ended over 4 ms late.

| Machines | Cores withheld | Stalls | Over 10 ms | Over 40 | Ms lost in a processor's second, by quarter minutes |
|---:|---|---|---|---|---|
| 4 | Under 0.1 | 8 to 14 | 0 | 0 | 0 to 0.2 |
| 6 | 0.2 to 1.1 | 64 to 581 | 1 to 30 | 0 | 0 to 7 |
| 1 | 1.8 | 853 | 63 | 3 | 5 to 10 |
| 1 | 1.5 | 3,891 | 345 | 1 | 15 to 52 |

Time goes in many short stalls of one processor. Of the 487 over 10 ms, 22 struck four or more together. We had meant to strike off a node that is 40 ms late twice in 5 s, which would hardly ever have happened.
The share of time lost tells machines apart by a hundred times, and changes slowly.

## Month-end

`fleet` ran 16 nodes on machines of 8 cores, with 8 of 2 cores for the bucket and 8 of 4 for the generators. The data fitted in memory, and the builds had the `quick` profile.

```sh
bucketbound fleet ... --nodes 16 --node-flags "--memory 20GiB --cache-size 8GiB" --customers 50000 --rate 60000 --connections 48000 --lanes 3 \
    --style pipeline --warm-up 5s --stages calm:40s@60000,calm:20s@120000,calm:20s@180000,calm:20s@250000,loss:25s@60000
```

There were two sets of machines. On each, a build with placement ran once, and then 68c038c9, whose map follows neither load nor lateness. Every answer was right, and every audit balanced. They took 57 core-hours.

| Set | Cores withheld | Build | Payments' p99 (ms) at 60,000 tx/s | 120,000 | 180,000 | Committed of 250,000 | Two nodes killed: longest wait; given up |
|---|---|---|---:|---:|---:|---:|---|
| 1 | 4 to 7 | 68c038c9 | 226 | **252** | **840** | 180,000 | 3.3 s; 0 |
| 1 | 7 to 10 | A draft of 7d3ff6ad | 212 | **511** | **7,766** | 230,000 | 3.9 s; 0 |
| 2 | 26 to 35 | 68c038c9 | **3,246** | **28,574,** with 8,150 given up | **2,583** | Not run | 47 s; 28,222 |
| 2 | 22 to 31 | 36043d8e | **327** | **516** | **1,561** | 176,000, with 82 given up | 5.2 s; 0 |

**The goal of 250,000 under 250 ms is missed by far.** The later build has not been run on steady machines, and has other changes too, such as reads by GET.

- **On unsteady machines the map is the difference between slow and down.** In set 2 it struck off eight owners within four seconds, whose hosts withheld up to 5 cores each.
- **On fairly steady ones, the first thresholds did harm.** [They were raised](placing-by-load-and-lateness.md#on-sixteen-machines). A move costs more than mild lateness does.
- **Late gateways are not the main cause of the 327 ms.** In that stage's first 15 s, while groups and the sequencer still moved, 3% of payments took over 250 ms even through steady nodes, and up to 12% through late ones.
  Afterwards it was 1.0 to 1.6%, and 3.6% through one node. The owners that were left had up to 1.1 cores withheld themselves.
- **Round trips grow with the load.** TCP's estimate on a steady machine went from 4 ms at 60,000 tx/s to 13 at 180,000, and to 30 on a late one. The tunnels between these machines take over a core on each.
  A payment's first lock is held for a round trip, so we infer that the busiest databases' locks set the ceiling. No machine used over 5.9 cores.

We trimmed the first set's logs from the wrong end, and so lost its maps' reasons. Its metrics were whole.
