# A group goes to a warm taker, and pauses for two round trips

Kind: decision. Area: ownership. Status: current.

**The problem.** On sixteen machines, [moves cost more than mild lateness did](steady-owners-on-sixteen-machines.md). A group stopped for about ten round trips in a row: a confirmation, its last decision, a log write that speaks of that,
a pack's wait for company, its pages, its manifest, the lease, the manifest again, and then each page that a transaction missed. Meanwhile gateways asked again every 50 ms, and the taker began with no heat, so the busiest database was locked first.

## What was built

| Before the pause | In it |
|---|---|
| The giver lists the pages that it has in memory, 80 for each transaction a second. The taker opens the snapshot, and fetches those from the bucket | The last commits settle. The last snapshot is one manifest, with up to 512 KiB of changed pages in it |
| A shard with over 1 MiB of changes gets a snapshot first. Both steps are repeated, three times at most | The taker reads that manifest while the lease is being created, and keeps the cache that it filled for its ancestor |
| | New writes wait at the giver, and are redirected when the lease is stored. Reads are served until it is sent |

No rule of leases has changed, so `models/groups.py` stands. All that the taker is told is a hint, which it uses only if the lease's record names that very snapshot.

| Option | Why not |
|---|---|
| Send the pages to the taker | They would share a link with payments' locks and votes |
| Leave warming to the prefetcher | It fills a disk in half an hour, on purpose, and no memory |
| Let the taker write before the lease is stored | If the lease never lands, its log holds entries of an epoch that it may later claim for itself |
| Put the last changes in the lease | It saves one more round trip, but every reader of a record would have to replay them |

## What each step gained

These are runs of `sim forecast`, with switches that we did not keep. In each, one node is shut down. Nothing was refused or aborted in any of them, before or after.

**A** is `--nodes 4 --rate 4000 --merchants 200 --customers 2000 --seconds 2 --hop-micros 2000 --fault leave`, on seeds 1 to 3.
**B** is `--nodes 8 --rate 80000 --only-payments --merchants 4000 --seconds 3 --hop-micros 5000 --fault leave --sequencer`, once.

| | A: transactions over 250 ms | A: the longest wait (ms) | B: over 250 ms, and the longest |
|---|---|---|---|
| As it was | 191, 120, 222 | 858, 600, 771 | 1,104; 837 |
| **All steps** | **32, 30, 86** | **465, 489, 544** | **884; 637** |
| But reads stop too | 91, 60, 124 | 511, 498, 611 | |
| But the last snapshot is an ordinary one | 87, 69, 134 | 643, 590, 682 | |
| But the taker reads it after the lease | 87, 46, 79 | 673, 578, 565 | |
| But the giver waits for a confirmation | 96, 36, 71 | 567, 515, 554 | |
| But work is refused, and not kept | 55, 37, 59 | 560, 483, 550 | 980; 790 |
| But heat stays behind | 32, 31, 88 | 504, 497, 529 | 1,050; 795 |

Fetching pages changed nothing in A, to the last digit: those databases had never had a snapshot, so they went whole in the manifest.
With `--merchants 60 --customers 10000` it took the late transactions from 68 to 34, and the longest wait from 605 ms to 467.

**A payment that meets the move of a busy database is still late.** It waits for the decision before it, a log write, two round trips, and then its own 130 ms or more.

**The sequencer's move** made every payment of a busy database wait for a decision before it took its locks, to keep aborts out of the new term. A planned move has none to keep out, so now only the votes wait.
With `--nodes 8 --rate 60000 --only-payments --merchants 4000 --seconds 6 --hop-micros 2000 --fault lag --sequencer`, the p99 in the second of that move fell from 261 ms to 193, and the late payments from 367 to 225. The rest met a handover.

## What sixteen machines added

A later run had none of this, and its hosts withheld a quarter of their cores. They have not been run again.

| It showed | Now |
|---|---|
| Nodes that were struck off still gave groups away 40 s later, at 32 databases a second | They move up to 128 at a time, busiest first |
| An owner had 3.3 cores withheld and stayed, while one that was struck off had 0.8 | They change places |
| With four nodes on a machine, a late one's neighbour took its place | That machine comes last |
| By calculation, 4 TB would make all 200 nodes owners | Data adds owners only up to 40 |

A run of 200 nodes over 4 TB had those rules, and **striking off ran away.** Each spare that took a late owner's place was late itself while it opened cold databases, so 160 were struck off within minutes.
Spares now replace late owners once a minute at most, and not once more have been struck off than own. Only the planner's own case has tried that.

## The other goals

Each is one run of `sim forecast`. With `--work-micros`, a transaction waits for its owner's one processor, but the node's own tasks do not. So a real overload is harsher.

| Goal | Flags | Result |
|---|---|---|
| A tenfold load is prompt within 15 s | `--nodes 16 --owners 1 --rate 4000 --rises 10 --work-micros 1000 --merchants 1000` | After 12 s. The first second's transactions waited up to 9 s |
| Under 1% of groups move in ten steady minutes | `--nodes 4 --rate 1000 --work-micros 2000 --merchants 1000 --seconds 600` | 7 of about 890, to even out load |
| An owner of 25,000 is replaced in 3 s | `--nodes 16 --owners 2 --merchants 50000 --rate 6000 --seconds 6 --fault kill` | Its 23,392 waited up to 1.3 s |
| So is one whose heirs are cold | In `sim/tests/moves.rs` | Within 3 s |
| Three nodes at 200 tx/s cost $900 a month | `--nodes 3 --owners 1 --rate 200 --seconds 60 --latency s3` | **Missed: $996** |

That bill is 35 PUTs a second for the log, 25 for decisions and 130 GETs for reads. Payments' p99 is 274 ms there already, so neither log may wait longer.
By calculation, a check of the fence every 60 ms would reach $900, and nearly double every read and every step of an open transaction. We did not think that worth $100.

## What it meets

Row locks, pins and listeners are passed on as before. A read that locks a row needs the tip, so it stops with the writes. Steps, cursors, copies, the past and the feed are refused during the pause, as they were.
An awaited snapshot holds the same history as any other, and a purge that has begun still spills. The taker's pages go into its ordinary cache, an eighth of it at most for one database.
If either node fails, a head start is dropped after 10 s. Nothing new is sent before format 14 is active, and every storm has these handovers.

## What is left

- Only memory is warmed. A large database still leaves its disk behind, unless its taker was its standby. A move that can wait should wait for that disk.
- The log write that speaks of the last payment could go beside the manifest, which would save a busy database 45 ms.
- After a bulk load has made every node an owner, they go an eighth in every ten minutes.
- `nodes_agree_again_after_a_mishap_of_the_map` once failed on seed 6 of a draft. It has since passed 300 seeds, and we have not found the cause.
