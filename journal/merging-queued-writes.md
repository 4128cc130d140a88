# The writes that queue for one database make one version

Kind: decision. Area: speed. Status: current.

Merges have since come to [survive a duplicate key, and to take writes with a write rate](where-the-microseconds-go.md). They [take up to 32](what-can-leave-the-busiest-lane.md), and the goal is met.

## The problem

A database's writes run one after another in its lane, so one thread bounds it. The goal was 40,000 tx/s, and the plan was to compile statements to flat programs.
A profile of the lane, with one database and only writes, showed how little that could give:

| | % of the lane |
|---|---:|
| SQLite running statements, with its journal | 22 |
| Our code round statements: plans, arguments, checks, context | 18 |
| SQLite's commit: copying pages, and the paths to them in the image | 25 |
| Comparing those pages with the old ones | 11 |
| Attaching the image, locking, appending, parking | 24 |

Flat programs would remove part of the second row. The last three are paid for each version, and most of their pages and paths are the same for the next write.

**Merging gives one database 1.6 times the rate: 29,000 to 32,000 tx/s where it had 17,000 to 21,000. The goal is still missed.**

## What was built

When a lane has a queue, it takes up to 16 writes of one tenant. They run through the ordinary code in one transaction of SQLite's, and are appended as one entry. A lane never waits for company.

- **Each ends as a transaction:** its deferred keys and triggers are due, and its locks, counters and clock begin anew.
- **One that fails, misses a page or owes more than pages ends the merge.** The draft is discarded, those before it are merged again, and it runs alone. So errors and waits have one implementation.
- **The size adapts,** since a merge that is cut short costs more than it saves. It grows by one, halves, and rests for 64 writes once two have failed.

## Options

| | Why not |
|---|---|
| A savepoint for each write | SQLite would journal every page again for each. With 1% failing, running a few twice should cost about 3% |
| Comparing pages on another thread | At most 11%, and the pages would have to follow it into that thread's cache |
| Flat programs | At most 18% before merging, and about a quarter after. They are not built, and are now the largest part that is ours |

## Measurements

`--profile quick` builds of c7027794 and of this change ran at the same time on a quiet 32-core EPYC, and swapped cores after each run. Every answer was right.

| `bench --warm-up 2s --duration 8s` | Before | After | Gain |
|---|---|---|---:|
| Thousand tx/s, `--nodes 3 --node-flags=--threads=4 --merchants 1 --mix 55/45/0 --connections 6000` | 18.5, 17.2, 19.5, 20.8, 18.4, 20.5 | 31.2, 28.9, 31.2, 32.1, 29.7, 32.1 | 1.61 |
| There, µs | 219, 256, 216, 194, 232, 196 | 111, 122, 109, 106, 116, 107 | 1.95 |
| Thousand tx/s, `--nodes 2 --node-flags=--threads=3 --merchants 1 --mix 0/100/0 --style pipeline --begin --connections 3000` | 8.3, 8.1, 9.0, 9.2, 8.9, 9.5 | 12.7, 12.5, 13.6, 13.0, 13.5, 14.4 | 1.50 |
| Payments' p99 in ms, `--nodes 3 --node-flags=--threads=2 --merchants 200 --zipf 1.5 --rate 16000` | 188, 216, 175, 174, 185, 185 | 176, **230**, 174, 172, 175, 173 | |

The first row's "before" had more clients than it could serve, with writes' p99 at 1.2 to 1.7 s, so some of that gain may be overload avoided. The third row was less overloaded.
These flags are not those of the 25,000 tx/s that [was measured before](one-thread-for-each-kind-of-work.md).

## What it meets

| | |
|---|---|
| Rights and row security | Each statement is checked as it runs. Writes of different tenants, or with different limits, are not merged |
| Savepoints, cursors and locks | A rollback to a savepoint, an interactive COMMIT and an advisory lock run alone. Nothing is merged while a transaction holds row locks in the database |
| Stored code, partitions | The ordinary code |
| The past | Merged writes share a stamp, so a moment has all of them or none. None was acknowledged before another was sent |
| The feed, notifications | A write with published rows or notifications runs alone. So **a database gains nothing while all its tables are captured** |
| Copies, backups, erasure | They see one ordinary entry |
| Limits | A merge has the steps and memory of one brief write, and is charged if its average is not brief. `max_size` is checked at its end, so rows that one adds and a later one deletes are not held to it. A write rate rules merging out |
| Failover | One entry commits or is lost whole. A write that changed nothing may now hear that its outcome is unknown |
| A rolling upgrade | Nothing that is stored or sent has changed |

`sql/tests/merging.rs` compares generated transactions both ways, and `mistakes/merging.toml` has the deliberate mistakes. The storms seldom have a queue: they notice a merge that keeps a failure in 1 seed of 300. So two stories make one.
