# Large transactions go round the log

Kind: decision. Area: bucket. Status: current.

## The problem

With no limit on the bucket, a load sent 2.5 bytes for each one stored: 1.03 of log, 0.44 of roll-ups and 1.03 of pages
([measured](finite-bucket.md)). Behind a finite link that alone wastes more than half of it. Worse, a log is durable in order, so one batch of
100 MB stopped every database on the node, and then its heartbeat.

## The options

None of the first three was built. The figures for them are modelled.

| Option | Against it |
|---|---|
| Only bound the log's bytes | One transaction cannot be split, so the log still stops for it. And every byte still goes two or three times |
| Commit a large transaction by publishing a snapshot | A snapshot holds only settled versions, and a prepare is not one. Each would also send a manifest |
| Upload under the database's lock, and then append | Simplest, and a failure is a clean 40001. But a database then commits one large transaction per round trip: 14 MB/s at 1 MB each, and other writers time out on the lock |
| **Append at once, and defer the entry until its pages are stored** | `History` gains a queue, and a read must know of it |

We chose the last. The tip moves and the lock is released as for any write. The pages that the transaction filled go up as ordinary page objects, and the
entry that names them is then given to the log, with the shard's later entries behind it. A read of such a tip waits for that entry, and since the
entry is first sent after the read began, it confirms the owner too.

The next snapshot adopts an object for the pages that have not changed since. It knows them by the generation in which each was written, and not by
ancestry, so the objects of a rewound transaction can never be adopted by mistake. Light changes to many pages stay a delta, which is stored apart if
it is large.

## Measured

One run each at `1190d44`, on 32 idle cores, with 8 nodes, 400 connections, and month-end at 1,000 tx/s beside the load. The snapshots that follow were not waited for.

| `bucketbound scale bulk --settle 0 ...` | Stored | Bytes sent for each | Payments' p99 |
|---|---:|---:|---:|
| `--size 1GB` (80 MB/s, 1 MB a transaction) | 72.8 MB/s | 1.05 | 461 ms |
| `--size 300MB --bandwidth 20MB` | 17.9 MB/s | 1.05 | 189 ms |
| `--size 4GB --bandwidth 1GB` | 723 MB/s | 1.04 | 502 ms |
| `--size 800MB --databases 1` | 72.6 MB/s | 1.07 | 190 ms |
| `--size 600MB --by insert --transaction 100KB` | 72.6 MB/s | 1.05 | 218 ms |
| `--size 400MB --by insert --transaction 20KB` | 54.7 MB/s | **1.94, with snapshots still due** | 319 ms |

[runs-at-scale.md](runs-at-scale.md#more-than-it-can-carry) has the repeated runs.

## What it costs

- **A transaction of 64 KiB or more takes a round trip longer,** and so does whatever is built on it meanwhile. It also pays for a PUT: loading 4 TB in the
  smallest such transactions would cost $300 (modelled). That is why the threshold is not lower, and why smaller transactions still send their bytes three times.
- **Compaction nearly undid it.** Objects under 2 MB were merged as soon as there were eight, which would have sent a load of 1 MB transactions twice. A database
  now keeps up to 4,096 staged objects as they are. Beyond that they are merged, so a very large load should use transactions of 2 MB or more.
- **A successor fetches what was staged since the last snapshot,** and uploads it again in its own. That is about 8 MB for each database that was being loaded.

## Prepares wait under their lock

At first a prepare was deferred like any other entry, and a database with uploads queued refused new locks. But a vote is due in 600 ms. Behind 200 KB/s
a payment of 200 KB was aborted at every try, and uploaded again each time. Of five small payments to a database under load, at most one committed
(30 of 30 seeds each: `cargo run -p sim -- --story a_large_payment_crosses_a_narrow_link`, and `payments_reach_a_database_that_is_being_loaded`).

A longer vote deadline would also lengthen the wait before forcing, which every busy shard pays for. So such a part is now a slow one: it is locked first,
and keeps its lock until its own upload and those before it are done. This bends "no lock across a bucket request". The shard's other work would have waited for
the same uploads, but it is now refused with 40001 if they take more than two seconds.

We first did this only above a quarter of the upload window, and 23 of 30 seeds still failed: the window rests at 4 MB until an upload has been late. The bar is now 64 KiB.

## A prepare cannot wait long

A review found that a large payment behind a narrow link was refused for ever: its upload outlasted the vote deadline. So such a prepare now uploads first, under its lock.
At first every prepare did that once 64 KiB were on their way. The independent check then found that 20 busy databases, with one write in 21 carrying 200 KB, committed
1,043 transactions in 20 s where `c31a4db` committed 6,269 (one run each, side by side, on a busy machine).

That was half of it. The other half was a new rule for slow statements, which locked any part of over 32 KiB first, out of the order of locks. Now a prepare uploads ahead only
if the link, as measured, would make its vote late, and a part keeps its place in the order unless it runs for over 30 ms. The same comparison then gave 5,099 against 5,973,
with one whole transaction refused for a lock. The rest of the gap is probably the round trip that a large transaction adds.

## How it is tested

`storm_of_large_transactions` stages every write, and the other storms stage those over 512 bytes in most seeds. The page store's oracle stages in half of its lives.
Two deliberate mistakes are caught. Random storms missed `read-past-deferred` in 300 seeds, so it has a story: the upload is held, a read sees the write, and the owner dies.
