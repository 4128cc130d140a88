# A concurrent index is sorted and checked on snapshots

Kind: decision. Area: sql. Status: current.

## The problem

[Every step](indexes-in-short-transactions.md) held the database's lock and waited for two round trips: sorting runs, merging them, deleting them, and comparing. A million rows took 109 s.

## What was built

The triggers note every change from the start, so the entries of any later snapshot will do.

1. SQLite sorts them on a snapshot, on the cache's disk, as a [streamed query](streaming-results.md).
2. Each window is loaded by a short transaction. Four are under way, in any order, and may come twice. After a takeover, only the entries beyond the last settled one are sorted again.
3. The notes are applied in order.
4. A transaction that is never committed compares the table with the tree, and looks for duplicates. VALIDATE is only this step, and needs no trigger any more.

The client's node renews the job every second. A trigger that finds it 45 s old ends it, so that takes no duty at the owner, and holds in a copy too.

We did not build larger slices, which would lengthen writers' waits in proportion, or loads small enough for the log, each of which would load the schema again.

## Figures

`scale large --large 1GB --memory 256MiB --duration 10s --neighbours 10 --backfill 100MB`: a million rows of 1 KB, at 1,600 transactions a second. These are dev builds, on 32 cores under a load of 60 to 110.

| | Took | p99 | Longest wait |
|---|---:|---:|---:|
| Nothing, in two runs | | 102, 108 ms | 0.14 s |
| An index, in two runs | 13.7, 19.8 s | 250, 444 ms | 0.37, 0.66 s |
| A unique index that every write changes | 36.7 s | 714 ms | 1.25 s |
| VALIDATE | 3.5 s | 226 ms | 0.30 s |

The earlier 109 s and 7.5 s were for narrow rows, 24 clients and a load of 45, so they are not like for like.

## What went wrong

Catching up at first looked each noted row up in the table, as it always had. Where every write changes the index, it had not ended after four minutes, and writes waited 1.5 s.
A note now says whether its entry came or went, and a slice also takes as many notes as have come since the last.

## What is left

The first two were [taken up later](an-index-beyond-the-caches.md).

- **The p99 misses 250 ms.** A slice holds the lock on a thread of low priority, which a busy machine starves, and the writes behind a load wait for its upload. Smaller loads, and a pace that follows their latency, are untried. So is a quiet machine, and 20 GB.
- Notes are applied in the order of time, so a tree that has left the disk cache would be fetched a page at a time.
- Without `--cache-dir`, the sort must fit in memory. The old way needed no disk.
- The view counts no rows while the sort runs.
- An abandoned tree keeps its room until later definitions clear it away, an entry at a time.
