# When the busy rows exceed memory

Kind: decision. Area: storage. Status: current.

## The problem

The customer's month-end begins cold, over data that no memory holds. Our stand-in is 400 databases of 20 million customers, about 11 GB, on 8 nodes of 256 MiB. From 20 s on, 30,000 tx/s should hold each kind's
p99 under 250 ms, at no more than twice the processor time of data in memory. At `4406a42` the overall p99 missed in 26 seconds of 70, and in a smaller run a transaction cost 730-1,100 µs.

Since then a page that the kernel has in its cache is read on the serving thread, in place of a miss and a second run, and memory pressure snapshots the dirtiest shards first. Neither had been measured.

## At full size

[runs-at-scale.md](runs-at-scale.md#month-end-from-cold) has the command. To save time we loaded once, gave each run a copy of that bucket and new nodes, and built without link-time optimisation.
The machine had 32 cores and ran nothing else. Bucket and disks were files in memory. Each run places the databases anew, so the busiest node's share differs.

| Nodes | The worst kind's p99 in each 5 s, ms | Under 250 ms from | Node CPU afterwards | Peak resident, MiB |
|---|---|---:|---:|---:|
| `e98b996`, 4 threads | 950, 5,501, 10,338, 13,500, 4,420, 2,863 | **Not in 30 s** | | 710 |
| | 968, 4,952, 6,324, 1,397, 195, 204 | 20 s | 450 µs | 692 |
| | 961, 5,517, 10,297, 15,090, 16,441, 17,678 | **Not in 30 s** | | 906 |
| A sliding window for prefetch, 4 threads | 956, 4,911, 10,666, 14,508, 4,280, 2,140, then 191-217 | **30 s** | 482 µs | 705 |
| | 923, 5,579, 7,090, 1,710, then 185-213 | 20 s | 470 µs | 633 |
| | Lost, when its audit outlasted our time | | 470 µs | 553 |
| `0c82edf`, with the changes below, 8 threads | 927, 3,668, 6,603, 2,093, 381, then 188-232 | **25 s** | 470 µs | 820 |
| | 948, 4,049, 6,701, 2,724, 1,149, then 186-215 | **25 s** | 503 µs | 866 |
| | 918, 3,459, 3,047, 1,001, then 185-214 | 20 s | 466 µs | 683 |

The first three rows are of the later build with the earlier prefetcher. With data in memory, that build cost 291 µs, and the last 284. **The last three rows have twice the threads as well, so they do not show what the changes gained.**

## What we found

- **Once warm, it holds.** The p99 is that of data in memory, and the profile is flat: compressing snapshots is 4% of it, and checksums 2%.
- **What misses is the time to get there, and only on the busiest node.** The others have their disks full after 8 s. That one has a fifth of the traffic or more, and its four threads were saturated for up to 25 s.
  Every client's connection ends up waiting on it, so everyone's latency shows its backlog.
- **Snapshots limited how fast the backlog drained.** Those being written could hold a twelfth of the memory, which is 14 MB for about 150 ms, and so little more than the load itself dirties. Writers were refused meanwhile.
  On one node with 2 million customers at 5,500 tx/s, the p99 was under 250 ms from 15 s, and from 5 s with three times that share (one run each, on a busy machine). It is now the sixth at which snapshots begin, so `Budget` has one share fewer, and the cache has a little less.
- **Prefetch yielded to the misses that it would have cured.** It stopped whenever small reads were slow, also if that was for want of processor time or of request slots. It now does so only while databases are being opened, and otherwise
  goes by whether its own pieces are late for their size. This one is reasoning: the saturated node fetched 150 MB/s where the others fetched more, and we did not measure the change by itself.

## Wrong guesses

- **That prefetch was too slow because it waited for whole rounds.** A sliding window changed nothing that we could see: 1.3-1.5 GB/s in the first 5 s either way. We kept it, since a late piece no longer stops the rest.
- **That dirty pages should be kept as patches, or spilled to disk.** Not built. A snapshot must upload a whole page for each that was touched, and with writes spread evenly over 150,000 leaves a node, waiting 6 s instead of 0.7 saves about a tenth
  of those (modelled). An index that is inserted into at random also rebalances often enough that its patches would average a kilobyte. So uploads stay near 10 KB a transaction.
- **That interior pages need a cache of their own.** Counting them as used when they arrive was enough: a warm cluster makes 40-80 page GETs a second.

## Left

- **Memory.** While cold, a node of 256 MiB takes up to two or three times that, and it is still at 380-470 MiB after a minute. A sampling heap profile showed 40-100 MB in the HTTP client, whose every connection keeps a buffer of up to 400 KB once it
  has carried a large read, and which has no setting for that. Replaying bulk loads that no snapshot had yet covered took 170 MB more. About a third of the resident memory was not live at all.
- **Real disks.** Ours never made a read wait.
- **The oracle failed once** (`PAGES_SEEDS=83..84`), when the prefetcher held an old snapshot through a read and so kept its garbage from one collection. It now holds none.

## The soak

[An hour](runs-at-scale.md#an-hour) on `5f7d509` was level in memory, objects and bytes, and missed two bars: the decisions stored, and the takeover at its end, 8.3 s against 2.4. The machine's load average had gone from 39 to 95 meanwhile.
A second run of 42 minutes, on a later build and at a higher priority, met every bar, with takeovers of 1.4 and 1.3 s. So we blame the machine, though the two runs differ in more than that.
