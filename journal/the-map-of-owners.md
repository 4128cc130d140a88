# One advisory map names few owners

Kind: decision. Area: ownership. Status: current.

**The problem.** Every node owned a hashed share, however thin its load. Each owner writes a log, so each adds to the bill, and a thin log waits longer between batches.
On 16 machines, 64 owners committed 166,000 tx/s where 16 committed 277,000.

## What was built

Each node sends the first node in line its load, how full its caches would be, how many groups it holds, and how late its timers are, once a second. `planner::plan` turns that into the next map, or into none.
Groups hash over the nodes that the map names, with the same weights as before, so a map that names everyone moves nothing. [The manual](../docs/deploy.md#owners-and-spares) has the thresholds, and `models/map.py` the argument.

| Question | Options | Chosen, and why |
|---|---|---|
| Where it lies | Its own folder, or beside the heartbeats | Beside them. The listing that nodes make anyway shows it, so an idle cluster sends no more |
| Which map a node follows | The highest that it has seen, or what the bucket holds now | What the bucket holds, told apart by ETag. In the model, both `newest-ever-seen` and `by-number` leave nodes on different maps for good after one loss |
| A dead owner's groups | All to one spare, or spread over the other owners | Spread. Takeovers run in parallel, and an owner that is back within 30 s gets its own groups again |
| Most owners are dead | Wait for a map, or let every node own | Every node owns, by a rule of the roster. Guarantee 5 then needs no map |
| How a cluster begins | With one owner, or with 16 | With 16. Its load is unknown, growing costs handovers, and up to 16 nodes need no map until they have been quiet for ten minutes |
| When caches need owners | Misses, or the size of the open databases | Size. Misses begin only after a load has filled the caches, and stop after any growth, so the map would swing |
| An upgraded cluster | Few owners at once, or all | All, and then an eighth fewer every ten minutes. Otherwise `upgrade --finish` would move nine groups in ten onto cold caches |
| The writer | The first owner, or the first node | The first node. It does not change with the map, so nodes on different maps report to the same one |

Time is counted in reports, and not by the clock, so a pause is not ten quiet minutes.

## What each step gained

These are single runs of `sim forecast`, in which work takes no time. `--owners` fixes the count. Waits are p99s in ms.

| Run | Owners | Reads, writes, payments | Requests |
|---|---|---|---|
| `--nodes 3 --rate 200 --seconds 60` | 3 | 136, 144, 222 | $1,920 a month |
| | 1 | 140, 145, 203 | **$856** |
| `--nodes 200 --rate 60000 --merchants 10000 --seconds 2 --hop-micros 1000` | 200 | 142, 172, 185 | $166 an hour |
| | 16 | 85, 134, 147 | **$67** |
| `--nodes 64 --rate 8000 --merchants 4000 --connections 1200 --seconds 4 --fault kill` | 64 | 142, 162, 184 | $48 an hour |
| | 16 | 127, 155, **458** | $26 |

The last row is the price. The dead owner had 237 databases and not 52, so more than one payment in a hundred met it. They waited up to 0.94 s, against 0.75, and the other databases up to 0.26 s in both.

**`gaps_per_term` went from 2,048 to 8,192,** which keeps a list under 64 KiB. Its gain is not shown here. An earlier experiment that lifted the limit, with one of 40 owners stalling at 100,000 payments a second, took the p99 from 307 to 253 ms.
Our one pair of runs (`--nodes 8 --rate 400000 --only-payments --merchants 4000 --seconds 3 --starved 1`) gave 262 ms before and 439 after. The two builds draw different stalls: the first run had no abort that followed another, and the second had 6,351. So they do not compare, and a fixed pattern of stalls is needed.

## What went wrong

- The first count of pages included each database's spare root pages, which are holes. Twelve empty databases seemed to fill 12 MB, and the first map named every node.
- A spare inherits nothing, so it took every takeover to be over at once, and would have let its whole pool wait. It now keeps that limit for the full 5 s.
- Maps were read and written as a takeover's objects are, so the watchdog tried the slow ones again under scratch keys, and could have complained of them. `storm_of_maps` found such a key left under `nodes/`, in 1 seed of 200.
- Handovers held up the loop that measures, so a node that was giving groups away would have looked busy for as long as it did. It now measures meanwhile.

## What it meets

The map changes only which node a group is handed to, by the handover that a joining node has always caused. So rights, savepoints, cursors, locks, stored code, partitions, the past, copies and the feed meet nothing new, and every storm that has them now also has stale, lost, damaged and rival maps.
A backup holds no map. Memory is one of its inputs. Failover has `spares_take_over_when_every_owner_fails`. Nothing is stored or sent before format 14 is active.

[A later entry](placing-by-load-and-lateness.md) has placing by load and by lateness, and the order of locks.

## Not done

- Spares are cold, and frames do not carry the map's number. A node learns of a new map from a notice, or from its next listing.
- [Gateways still dial every node](the-map-against-hashing.md#gateways-still-dial-every-node).
- Adding nodes before a peak does not add owners. The load does, two and a half times in each step.
