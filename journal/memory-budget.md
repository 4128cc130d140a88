# Counting memory where it really goes

Kind: decision. Area: storage. Status: current.

## The problem

A node should stay within `--memory` and a quarter. At first it counted only cached and dirty pages. With
`--memory 500MB` (477 MiB), loading 30 GB took one node to 2,461 MiB, and steady updates with `--memory 1GiB` took one
to 1,929 MiB. All figures here are measured, by `bucketbound scale serve`, `soak` and `idle`, on a busy machine.

## What was not counted

We found these by reading the code and `/proc`, not with a heap profiler, and changed several at a time. So we know
what each step gave, and not what each cause cost.

| Step | Cause | Change | Peak afterwards |
|---|---|---|---|
| 1 | The log kept two seconds of entries, and up to 15 roll-ups for merging, however large | Roll up by bytes too, stop merging large roll-ups, and make writers wait | |
| 1 | 32 snapshots at once, each with a copy of its pages | A large snapshot takes several turns | |
| 1 | A page and its reference counts are 4,112 bytes, which the allocator serves with 5,120 | Count 5,120 | |
| 1 | Up to 512 blocking threads, each leaving a set of SQL caches behind | 64 threads, which borrow idle caches | |
| 1 | Huge pages | Off below 2 GiB | Serving: 610 to 677 MiB. Updates: 1,126 MiB |
| 2 | The page store kept all 64 threads in use, each with its own half-used heap | 8 read the disk, 2 write it, 6 compress | Serving: 536 and 624 MiB |
| 3 | Too little was set aside for code, connections and plans | 160 MiB, from 96 | Loading: 1,429 MiB |
| 4 | 32 long statements at once, each with its syntax trees and plans. 40,000 small databases on two nodes of 512 MiB reached 1,358 MiB | One for each 128 MiB, from 4 to 32 | That case: at least 734 MiB |
| 5 | The allocator keeps freed memory for a second, and a bulk load frees a great deal | Below 2 GiB, none is kept | Serving: 495 MiB. That case: 730 MiB, still over |

`node/src/budget.rs` now has all the shares in one place.

## Allocator settings

`bench --nodes 2 --merchants 10000 --rate 3000 --duration 10s`, four threads a node, one run each, side by side:

| Setting | Peak resident | Node CPU per transaction |
|---|---|---|
| Defaults | 1,501 MB | 230 µs |
| `MIMALLOC_PURGE_DELAY=10` | 1,301 MB | 229 µs |
| `MIMALLOC_ALLOW_THP=0` | 1,153 MB | 238 µs |
| Both | 1,027 MB | 249 µs |

Huge pages cost a few hundred megabytes and save about 3% of CPU, so only large nodes use them. We first left the purge
delay alone, and that was the largest cause under bulk loads: `scale takeover --large 1500MB --kills 1 --duration 1s
--rate 50 --node-flags "--memory 500MB"` peaked at 792 MiB, and at 431 MiB with a delay of 0, loading 6% slower. Setting it
from inside takes `unsafe`, so a small node starts itself again with the two variables set.

Later, a purge delay of a minute [saved 4-7% of CPU](cpu-per-transaction.md), and `c4507b8` has it. Then we tried it with the large databases of
[snapshots-under-pressure.md](snapshots-under-pressure.md), on one node at 8,000-13,000 tx/s. Peak resident MiB, one run each:

| Setting | `--memory 2GiB`, aim 2,560 | `--memory 4GiB`, aim 5,120 |
|---|---:|---:|
| A delay of a minute | 3,729 | 5,677 |
| The same, with 512 MiB less cache | | 5,316 |
| A delay of 10 s | | 5,633 |
| The defaults | 3,180 | **4,971** |
| No huge pages | 2,844 | |
| No huge pages and no delay | **2,167** | |

The CPU was bought with memory that the operator had not given us, so we gave it back. The table also shows that 2 GiB was too little for the
defaults, and nodes under 4 GiB are now frugal. Under this load the last row cost 545 µs a transaction, and the row
above it 424, in separate runs on a busy machine. The 3,729 and 3,180 are of a build that took 96 snapshots at once. With the usual 32, the first was 3,804.

## Not done

- Pages could take exactly 4,096 bytes if their counts were allocated apart. That is a second allocation on the hottest
  path, and we did not try it.
- The limit on one transaction is 256 MiB whatever `--memory` is. An UPDATE of 200 MB took a 477 MiB node to 1,276 MiB.
- Versions that have not settled hold their own copies of pages, which are not counted. They last about 100 ms.

## A scan that crawled

Adding up 200 MB on a 477 MiB node did not finish in 20 s. It fetched one page per round trip. A statement first
runs inline, keeping what it fetches for its next attempt, and those pages use up the read-ahead allowance. When it moved
to a thread of its own it still kept them. Now it lets go, and no miss takes more than half of what is left: 5.5 s.
