# The layout of a snapshot

Kind: decision. Area: storage. Status: current.

The sizes below have since shrunk, and nothing is fetched ahead of a first answer: see [first answers first](first-answers-first.md).

## The problem

One layout has to serve a 100 KB database, where the number of PUTs is the bill, and a 110 GB one,
where the first commit after a takeover must take under a second at 20-80 ms a request. That is about
ten round trips in a row, of which the lease and the log need some. A lookup in a 10 GB b-tree reads four
pages one after another, and a billing transaction does several.

## What was built

- **The manifest carries pages**: the warm set (schema, right edges, upper levels; at most 256) and up to
  128 recently changed ones. A small database is one PUT and one GET. A larger one is one PUT until its
  changes spill, and then two.
- **Objects are 32 KiB frames of pages compressed one by one.** An index entry is then only "these
  pages, that frame of that object", one for each run of neighbours, with no offsets or lengths.
- **The index is in the manifest until it has 4,096 entries**, and then moves out by 128 MiB ranges.
  Opening fetches up to 128 such sections in one wave, so they cost one round trip in all.
- **Caches are keyed by object**, so nothing is ever invalidated, and the index is a cache entry like any
  other. An idle shard's image and archive are 440 bytes of structures, plus the prefix.
- **Compaction is part of a snapshot**, bounded by a multiple of what that changed. It keeps dead pages
  under 0.6 of the live ones and small objects to about eight.

Rejected on paper, not built: an offset and length for each page (at 7 bytes a page, 18 MB of index for
10 GB even when freshly loaded); an index tree read on demand (a second round trip for every miss);
bounding scatter by rewriting page ranges (keeping it under 5% writes each changed page 20 times).

## Measurements

    cargo run --release -p pages --example cold_open -- 10000 500000

The database is loaded, aged by 500,000 billing transactions with a snapshot every 5,000, and then opened
200 times with empty caches. Times are real, from the manifest's GET to the answer, on a busy shared
machine. The bucket is in memory with 20-80 ms of latency, so **moving bytes costs nothing here**, and
leases and logs are not included. Cells are p50 / p99.

| Database | First read, ms | First commit, ms | Misses in that commit | GETs |
|---|---|---|---|---|
| 1 MB (`-- 1 200`) | 105 / 161 | 54 / 82 | 0 / 0 | 1 / 1 |
| 175 MB (`-- 100 500000`) | 262 / 351 | 256 / 462 | 3 / 5 | 20 / 59 |
| 10 GB | 336 / 445 | **412 / 543** | 6 / 6 | 116 / 145 |
| 10 GB, no warm set | 527 / 681 | 1,164 / 1,410 | 17 / 18 | 188 / 221 |

Without the warm set the second is missed. About 80 of the GETs are the sections, and most of the rest are
background warming; they bring 12 MB. The six misses that remain are two levels for each of three random
keys. The level above the leaves is tens of megabytes, so no manifest could hold it.

The 10 GB database is 3,952 MiB in 600 objects when loaded, and 6,938 MiB in 1,006 after ageing, with a
manifest of 231 KiB. Ageing uploaded 6.5 KB and 0.008 PUTs a transaction, and had not yet reached the
point of compacting. The 175 MB one had: 3.7 KB, 0.18 pages rewritten and 0.0009 PUTs a transaction.

**Read-ahead** follows the parent page's list of children, not page numbers, and triples with the pages
read so far. Round trips for a cold scan of a 45 MB database, counted on a paused clock with the workload of
`cargo test -p pages --test costs scans_`:

| Scan | With read-ahead | With `read_ahead_pages: 0` |
|---|---|---|
| Table, forwards | 10 | 10,692 |
| Table, backwards | 29 | 10,692 |
| Index in random order | 6 | not finished |

## Limits

- 110 GB was not run. Beyond 16 GiB, sections are fetched on demand, which by this design adds one round
  trip to the first miss in each.
- The first snapshot after a takeover must fetch every page that the log patched, a frame at a time if
  they are scattered.
- An index scan that visits table rows in random order gets no read-ahead for those rows, only their
  neighbourhoods after a dozen misses.
