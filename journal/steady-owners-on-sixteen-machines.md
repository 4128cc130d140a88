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
