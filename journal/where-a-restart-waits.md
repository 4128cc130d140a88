# Where a mass restart waits

Kind: decision. Area: ownership. Status: current.

This follows [restarting over real data](restarting-over-real-data.md). Figures are measured unless we say otherwise, at a tenth of the size, on a machine with 17 to 250 runnable threads. Each is one run.
**The plain case now meets its bar at that size. The slow sixth does so in three runs of six. At [the full size](runs-at-scale.md#restarting-every-node) the plain case misses by up to a second, and the others by far.** [Every smaller run](earlier-benchmarks.md#restarting-every-node) is listed.

```sh
bucketbound scale restart --nodes 5 --merchants 4000 --size 1GB --rate 3000 --askers 200 --bandwidth 20MB --connection-limit 400 --node-flags "--threads 2" --rounds empty
```

## The accounts

A temporary line in `Bucket::race` logged every request: when it was made, sent and answered, its class, size, copies and key. Another logged each try that a client lost.

| Fetched in the first 40 s, with empty disks | Before | After |
|---|---:|---:|
| Manifests | 63 MB | 48 MB |
| Logs | 73 MB | 55 MB |
| Pages that a transaction waited for | 351 MB, 3.9 KB a request | 263 MB, 2.8 KB |
| Pages for snapshots and compaction | 151 MB | 45 MB |
| The load's queue at its longest, and until it had caught up | 12.2 s, 62 s | 8.8 s, 35 s |

**The least that the load needs (modelled from those counts).** The first 8 s of it miss 50,000 pages of 2.5 KB, and opening every database takes 100 MB in 28,000 requests. A sixth of that, with 500 bytes a request for headers, is 44 MB,
or 22 s of the slow sixth's link. So the queue cannot stay under about **15 s** there, and the best runs had 13 to 16. A try that fails goes to the back of that queue, which makes 30. The case is possible, but only with no failed try after the first seconds.
Which keys are slow is a lottery, too: in one run they had 24% of the pages that were missed, and the least queue was 18 s.

**Its other direction is full even when calm.** Logs, segments and snapshots upload 13 MB/s, and a sixth of that is more than 2 MB/s. So snapshots must be rarer for as long as it lasts.

## What we changed

- **The index has each page's length.** A "single page" was really an extent, which in a database of over 24 MB is a whole frame. At full size that made the mean miss 4.9 KB where a page is 2.5 (modelled), and a tenth of the size hid it.
  Records are padded to 32 bytes, so a length is one byte. The rule that gave small databases shorter extents has gone.
- **While the link is rationed, no request is more than half waste,** whoever makes it. That was true only of lookups. Compaction waits too, until twice the usual number of pages are dead, and so does cleaning up after a dead node.
- **Rationing no longer ends a minute after the last opening.** It goes by the queue, against the fastest read ever seen, and lasts 10 s.
- **Zstandard for manifests, sections and the top level of segments,** whose frames are fused. A first read of one row at 1 GB fell from 121 to 97 KiB, lengths included (`cargo run -p pages --example cold_open -- 1000 50000`).
- **Connections go to the node whose requests queue.** With the bytes down, four nodes kept connections idle for their bursts, only 266 of 400 were in use, and the fifth node's requests queued for 1.2 s. Every client ended up there.
  A node whose requests queue for under 150 ms now lowers its limit. 340 to 370 are in use, and no try timed out, where 15 had. The slow path's window is shared by the same measure.
- **A transaction's second fetch goes before others' first.**
- **A prefix stays on the slow path while its answers are late.** Its listings and claims are so small that they were prompt even on a full link, and each let it out again.
- **Prefetches and snapshots count as late from when they are due,** and no more are begun meanwhile. Both had gone by the five in six that ended, and piled the sixth onto the slow server. Both of the earlier guesses were right.
- **A slow transfer is not copied** for up to 15 s, if nobody waits for it or others like it have ended without a copy. Copies were about half of the connections to the slow server.

## Options that lost

| Bytes, from a sample of the bucket | LZ4 | Zstandard | |
|---|---:|---:|---|
| A page | 2,449 | 1,693 at level 1 | Not built. It would take 3 s off the least queue (modelled), but every snapshot and every read from the disk would pay for it |
| A manifest | 15,700 | 12,000 | Chosen |
| One segment, frame by frame | 14.7 MB | 11.4 MB | It would cost every commit |
| The same, with each shard's frames fused | 13.7 MB | 8.8 MB | Chosen, for the last merge, unless the node writes so much that it merges early |

We have not measured what these cost in processor time.

## What we got wrong

- **We took one good run of the slow sixth for the cure.** The next missed by 13 s, a minute after the kill, when the snapshots that had been put off began.
- **We held the limit on connections for 5 s,** and `a_crowd_leaves_the_log_some_of_a_buckets_few_connections` failed. It now also lifts once it has been exceeded by half.
- **Reads shared a request with a prefetch,** and would have inherited its patience. A reader of the change saw that, and that a lost upload of 8 MB could have waited two minutes.

## The cure for a collapsing log, which we did not need

We had blamed the three bad runs on a log's backlog going out as one batch, on one connection's share of a crowded link. So we built the cure: while the window is full, what arrives is cut into batches
of 16 KB or more, which take the next window's positions. To see it work, a throw-away build always put one node's log on the slow sixth, and logged each batch. These are four runs, at a load average of 20 to 30.

| | All have answered (s) | Longest outage (s) | Given up | Largest batch | Slowest batch |
|---|---:|---:|---:|---:|---:|
| With the cut | 18.0, 16.3 | 24, 23 | 0, 0 | 56 KB | 444 ms |
| Without | 17.9, 21.6 | **30.5, 33** | **9, 62** | 61 KB | 306 ms |

**No log collapsed, with the cut or without,** and two of the runs went on for two minutes, through the snapshots that had been put off. The last changes to snapshots and copies had probably removed the cause.

The table seems to favour the cut, but it can hardly have acted. The outage is decided in the first 20 s, when that log sent a batch every 15 to 35 ms and so had at most about ten in flight, of the sixteen at which cutting begins.
We put the difference down to which keys were slow, and did not keep it. In both misses a few tries that had failed waited twice in the load's queue, which reached 19 s.

## Left

- **With the slow sixth, the queue is 14 to 19 s long,** against the least possible of about 15, so one failed try can still take a transaction past 30 s.
- A log on the slow sixth collapsed in three earlier runs, when ten to twenty large uploads left each connection there about 100 KB/s. We have not seen that since, but nothing rules it out.
- A node that starts late, because its predecessor's log is slow to read, needs about 8 s to win its share of the connections.
