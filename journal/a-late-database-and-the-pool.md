# Whether one late database still takes the clients' pool

Kind: check. Area: speed. Status: done.

In [the large run](where-the-time-goes.md) a payment took 437 ms at the nodes and 3.1 s at the clients, whose pool had 0.3 s of the rate. `rpc/crowd.rs` bounds only those who wait for a failed node.
We meant to refuse, by one rule, those who wait for any owner or database that is far later than the rest. **It is not built,** since we found little for it to gain once first locks no longer jam.

## Method

A pool with no limit spares the other databases more than any refusal can, and refuses nobody. So each case ran with a pool and without one, and the difference is the most that such a rule could gain.

    sim forecast --nodes 8 --merchants M --rate R --hop-micros H --connections C ...

The first row is of 9e25c934. The others are of a draft of 11147fe9, in which payments share the hold of a first lock. Each figure is one seed, of 8 to 12 s. They are the transactions that took over 250 ms, with the payments' p99 in ms in brackets.

| Trouble | M, R, H | Pool, in seconds of the rate | With that pool | With no limit |
|---|---|---|---|---|
| First locks jam, as they did | 30, 6000, 15000 | 0.3 | **55,486** (11,566) | **28,005** (14,131) |
| The same load | | 0.3 | 21,983 (366), 17,240 (366), 18,763 (374) | 22,264 (369), 16,468 (363), 18,945 (373) |
| `--halved 3` | 30, 6000, 4000 | 0.3 | 2,388 (586), 1,091 (561) | The same |
| `--wander 30 --longest-stall 300` | 100, 3000, 4000 | 0.3 | 4,606 (638) | 6,383 (745) |
| `--fault lag` | 300, 3000, 2000 | 0.15 | 30 (224) | The same |
| `--fault stall` | | 0.15 | 424 (344) | 474 (359) |
| `--fault limp` | | 0.15 | 1,883 (2,569) | 1,574 (2,780) |
| `--starved 1` | | 0.15 | 927 (608) | 733 (692) |
| `--starved 3` | | 0.15 | 1,418 (511) | 1,706 (720) |
| `--work-micros 1700` | | 0.15 | 597 (692) | The same |
| `--fault cut-from-bucket` | | 0.3 | 789 (1,664), 707 (1,619) | The same |
| `--fault cut-from-bucket` | | 0.15 | **4,929** (1,979), **3,774** (1,581), **2,015** (1,717) | 950 (1,865), 789 (1,664), 707 (1,619) |
| `--slow-sixth 300KB` | | 0.15 | 24,299 (3,496) | 14,953 (**20,468**) |

## What follows

- **A jammed lock did take the pool.** Reads' p50 was 938 ms with a pool, and 178 without. The shared hold ends that jam, and the two columns then agree.
- **A late owner does not.** Its share of the traffic times its lateness is well within what a pool has to spare, until it is suspected and the present rule applies.
- **Where the bucket is the limit, a full pool helps.** Without it the p99 was six times as long. A rule that refused there would do harm.
- **A tight pool does fill in the half second before a node is suspected.** That makes three to five times as many transactions late, and leaves the p99 as it is. A rule would have to refuse on less evidence than the judge has, for every stall of that length.

On 64 real nodes under wandering stalls, with first locks that still jammed, the lock waits at the busiest owner held about 1,100 of 18,000 connections. So a bound of a quarter would not have applied there.
A pool of 0.3 s runs dry when the *mean* wait passes 0.3 s, and no refusal shortens that.

Nothing here tried a busy database that is late for another lasting reason, such as a cold cache. The simulator's pool serves the oldest first, and so does each queue of a shard's lock.
