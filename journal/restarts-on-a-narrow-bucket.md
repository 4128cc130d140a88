# Restarts on a narrow bucket, and on one partition

Kind: bug. Area: failover. Status: open.

**`scale restart` still breaks promise 5,** in the rounds `twice` and `slow`, and on one partition. Its bucket carries 200 MB/s for 10 GB. A fraction of its size scales nodes, databases, data, rate, askers, bandwidth and connections alike.
[The latest runs](opening-databases-before-logins.md#at-half-size) keep it at half size, and the full size has yet to be run on that code. What follows is older.
All runs had `--warm-up 130s` and one of [these release builds](month-end-over-4-tb.md#the-runs). Every audit that was reached balanced.

| Size | Build and machine | Round | All had answered (s) | Longest outage (s) | Given up | Caught up (s) |
|---|---|---|---|---|---|---|
| A tenth | First, 5 cores each, two runs | `kept` | 9, 10 | 6, 6 | 0 | 12, 16 |
| | | `empty` | 14, 16 | 11, 21 | 0 | 41, 59 |
| | | `twice` | 16, 15 | 17, 16 | 0 | 41, 45 |
| | | `slow` | 13, 17 | 14, 21 | 0 | 50, 56. A third run had not in 105 |
| | | `empty`, with pipelines that read old rows | 11, 10 | 7, 6 | 0 | 13, 12 |
| | | `twice`, likewise | 17, 20 | 15, 19 | 0 | 21, 25 |
| A half | Second, 32 cores | `twice` | 21 | **36** | **4,482** | 98 |
| | | `slow` | 24 | Not reported | **About 500 a second** | **Not in 95, when we stopped it** |
| | Beside another run, which filled the caches' disk | `twice` | 28 | **67** | **79,049** | 124 |

The runs at a half had `--memory 384MiB --threads 2`. The full size was begun twice, and its bucket outgrew disks of 24 and 32 GB before the first kill. Two runs at a quarter were cut off by our own time limit.

At a half, the nodes took 10 to 11 s to accept connections, where five take just over 1 s. That is half of the load's queue of 20 s, and we have not looked into it.
**From about a minute after the kill, up to 1,500 tries a second were refused, in bursts,** and those were most of what was given up. Overdue snapshots begin then, but we have not shown that they are the cause.

## One partition

A new S3 bucket serves 5,500 GETs a second. A restart made about 26 for each database, mostly of a few kilobytes: 18 for pages, and 5 for segments. Worse, a node whose reads queue takes the link for full, and narrows each read to one page.

Now, while the bucket is limiting our rate, a miss fetches 128 KB for the disk to keep, and segments are read in blocks of that size, which databases share: `bucket/src/blocks.rs`. We did not measure the two apart.

| Build | Run | Result |
|---|---|---|
| First | A quarter, on 4 nodes, with `--one-partition=25` | After 60 s it committed under a tenth of the load, and fetched 4 MB/s |
| Second | A tenth, on 2 nodes, with `--one-partition=10`, on a busy machine | 2.3 GETs a database for pages, and 0.3 for segments. All had answered after 41 s, the longest outage was 62 s, and 19,723 were given up |
| Second | `--nodes 16 --size 3GB --one-partition`, beside another run | All had answered after 21 s. About 1,000 were given up, and the load was 14 s behind after 77 s, when the disk filled |

A fraction is too hard on it, since there are 4,096 groups to claim at any size.

`scale` also could not start on a machine whose outgoing ports begin at 16,384, since it chooses its own below 32,000.

## In the simulator

`sim restart` plays the same rounds with the benchmark's own data, transactions, checks and client habits, at 2% of the size on three nodes. It prints where every 3 s went, and takes two minutes of one core. Work takes no time in it.

```sh
cargo run --profile quick -p sim -- restart
cargo run --profile quick -p sim -- restart --percent 1 --rounds twice --down-millis 4000 --round-limit 48    # the small case in CI
```

| Round | Longest outage, four seeds (s) | [At the full size](runs-at-scale.md#restarting-every-node) |
|---|---|---|
| `empty` | 8.9 to 10.4 | 13 |
| `twice` | 18.6 to 20.0 | 36 |
| `slow`, as the third round | 17.2 to 28.9, and two seeds gave transactions up | 62 |
| `twice`, at 1%, with nodes that take 11 s in all to accept connections | 25.2 to 30.5, and every seed gave 9 to 41 transactions up | 36 at a half, where they took as long |

No answer was wrong. In these runs every database had answered within 24 s of the first kill. **What passes 30 s is a transaction's wait in the clients' own queue, taken twice.**

**Where the seconds go,** in `twice` with seed 0:

| Seconds | What happens | The limit |
|---|---|---|
| 0 to 5 | The nodes are down twice. All that the first lives had read is lost | How soon a process starts |
| 5 to 18 | 800 databases are opened, with about 32 MB of segments, manifests and pages. The load commits under half of its rate, so its queue grows to 15 s | Requests: about 1,100 small reads a second, beside the writes, on 80 connections. The link is half empty after the first 3 s |
| 18 to 84 | The queue drains at a sixth or so above the offered rate | The link, which is full of pages for cold caches |

A transaction that is refused goes to the back of that queue. So one is given up if it is refused while the queue is already long, and the queue is over 15 s when it comes round again. Refusals end once no takeover takes 4 s.
In `slow` that was 12 s after the kill, and the 12 that were given up were so at 30 to 33 s. It matters much which logs and segments happen to lie on the slow server.
Segments are about half of the bytes until every database is open. In one run the load never caught up in `slow`, because logs, segments and snapshots together upload about 2.5 MB/s, and a sixth of that is more than the slow server carries.

**What we tried there.** Each was a switch of one line, and none is kept.

| Change | Seeds | `twice` (s) | `slow` (s), and transactions given up |
|---|---|---|---|
| None | 4 | 18.6 to 20.0 | 17.2, 18.8, 26.2, 28.9. Two seeds gave up 12 and 293 |
| Snapshots at a quarter of `snapshot_bytes` | 4 | 17.6 to 20.5 | 11.8, 18.9, 21.6, 21.6. None |
| Snapshots do not give way to reads | 4 | 17.9 to 19.0 | 18.0, 19.5, 26.3, 29.1. Two seeds gave up 16 and 32 |
| No holding back of prompt answers | 1 | 18.2 | 42.7, and 170 |
| Segments in blocks while connections are scarce | 1 | 24.7 | 43.7, and 870 |
| No limit on the bucket's connections | 1 | 18.5 | 44.7, and 9,798 |
| Reads are not narrowed while rationed | 1 | `empty` alone took 53 s | |

Only the first looks like a gain, and four seeds are too few for `slow`. It would cost more snapshots of every busy database at all times, which we have not measured. None of them moves `twice`.

**What to try next.**

1. Shorter logs for the busiest databases, as above, over twenty seeds and with its cost in uploads.
2. Why real nodes take 10 s to accept connections. That figure runs from the first kill, so it includes both starts, the emptying of the disks and the 3 s between. With 5 s the simulator keeps the promise, and with 11 it does not. The simulator leaves out a node's checks of the bucket at its start.
3. Fewer requests for each takeover, since connections are the limit while databases are being opened.

The bursts of refusals after a minute did not show here, except once at the end of a `slow` round that had fallen 30 s behind.
The tests are `the_month_end_gives_nothing_up_when_every_node_restarts_twice` and `the_month_end_gives_nothing_up_when_every_node_restarts`, in `sim/tests/restarts.rs`.

## The budget, and who was refused

At 1%, 40 connections carry about 730 requests a second. In the 12 s that opening 400 databases took, in seed 0:

| What | Reads | MB | Needed before a database serves? |
|---|---|---|---|
| Segments | 1,970 | 7.2 | The bytes are. Most reads are of a kilobyte or two, beside another database's |
| Directories | 1,290 | 0.1 | Three for each group. Reading ahead repeated some that takeovers had made |
| Manifests | 350 | 2.7 | Yes |
| Pages | 2,500 | 4.5 | Yes, and each names the next |

That is 60% of the link, so fewer requests can save a third at most. But **the transactions given up were as many as those refused in the nodes' second life,** and no takeover had been late. The causes:

| Cause | Fix |
|---|---|
| A node did not believe a limit of under 16 connections, and had 13. So its log's writes were turned away as often as its reads, votes were late, and writers were refused | It believes one of 8 or more |
| With a long queue, the limit grew back within a round trip, into the room that it had made for the log. Against a store with a constant latency, one write was turned away for ten minutes | It does not grow while an urgent request that was turned away has no answer |
| A payment was refused after 77 ms, because a node that had just joined was not reached yet. Prompt refusals are there to spare healthy databases, and there were none | While a restart of every node is under way, a passing cause is worth the request's whole deadline of 4 s |

Keeping to the limit lengthened the clients' queue, so two savings pay for it. While takeovers lack connections, directories are not read ahead, and parts of segments of up to 2 KB are read in blocks of 8 KB.

| `twice` at 1%, seeds 0 to 2 | The clients' queue at 30 s (s) | Given up |
|---|---|---|
| Before | 19.7, 18.5, 18.4 | 26, 16, 7 |
| A limit of 8 is believed | 22.6, 20.7, 21.4 | 2, 0, 0 |
| That, with three connections left idle | 22.8, 21.6, 21.8 | 13, 1, 0 |
| That limit, with hardly any reading ahead | 21.3, 20.1, 21.1 | |
| That limit, with blocks of 16 KB | 21.4, 20.7, 20.7 | 0, 0, 0 |
| Both, with blocks of 24 KB | 21.6, 20.8, 22.0 | |
| Both, with blocks of 8 KB | 20.9, 19.9, 20.9 | |
| The same, and only a refusal takes the limit under 15 | 20.3, 19.9, 20.3 | 0, 2, 0 |

The last two were the third cause. **The margin is thin:** a transaction that the second kill cuts off at 7.4 s is given up once the queue passes 22.6 s.

With all of these:

| Run | Result |
|---|---|
| `twice` at 1%, with 11 s of starts, 38 seeds | None gave a transaction up, where every seed had. The longest outage was 24.2 to 29.0 s |
| `twice` at 2%, 8 seeds | None gave one up. 15.7 to 18.2 s, against 16.8 and 17.6 in two seeds before |
| `slow` after that, the same seeds | **Three gave up 1, 76 and 3,741.** 13.3 to 33.7 s, and two were over 30. Two seeds before had 33.8 and 61.2 s, and gave up 6 and 18,001 |
| `scale restart --rounds twice` at a tenth, once, on real processes at a load average of up to 83 on 32 cores | All had answered after 23.8 s. The longest outage was 29.9 s, **and 53 were given up.** Every answer was right. The old build was not run beside it |

**The entry stays open.** The real runs that missed had 80 connections for each node, so the first cause was not theirs, and they have not been repeated at that size.
In `slow`, takeovers of over 4 s are still refused, when a large segment lies on the slow server.

## Work that nobody waited for filled the slow server

Two of five more seeds of `--rounds twice,slow` never caught up. A temporary line logged every request. In both, two of the three logs lay on the slow server, which carries 400 kB/s.

| Seconds after the kill, in seed 0 | What filled that server | A commit there, against 53 ms elsewhere |
|---|---|---|
| 0 to 20 | Segments, manifests and pages that takeovers needed | 110 to 140 ms |
| 20 to 75 | Fetching ahead, at 120 to 200 kB/s and with half as many copies again | 140 to 160 ms |
| From 75 | That, and snapshots | 230 to 240 ms |

The load's pool keeps up only while a transaction takes under 150 ms. The windows had closed as far as they go, but one transfer from each node is enough to keep that server full.
So after a piece or a snapshot that was late, no more are begun for four times its overrun, and at most 15 s: `bucket/src/rest.rs`. Snapshots that free memory or were asked for do not wait. Nothing that is fetched ahead is hedged.
It costs slower warming and later snapshots while the bucket is slow, and nothing on a transaction's path.

| Rest after pieces, and after snapshots | Longest outage in `slow` (s) | Given up, in all |
|---|---|---|
| None, seeds 0 to 4 | **46.5**, 16.1, 24.3, 13.3, **42.8** | 21,011 |
| 4 and 4, ten seeds | 10.4 to 28.4, and **40.5, 42.7** | 8,996 |
| 8 and 8, eight seeds | 12.6 to 24.3, and **32.0, 32.5, 44.5, 46.1** | 515 |
| [With a copy of each batch](a-copy-of-each-batch.md), seeds 0 to 5: none | **40.8, 93.9, 70.9, 82.5, 49.4**, 24.1 | 103,176 |
| The same, 8 and none | 21.0, **44.6, 33.9, 40.6, 40.2, 36.9** | 16,931 |
| The same, 4 and 4, which is kept | **35.3**, 26.8, 27.2, **32.9**, 22.9, 22.3 | 2,277 |

On two seeds, it did not help also to stop fetching ahead while reads are rationed, or to make snapshots at a quarter of `snapshot_bytes`.

**Two seeds of six still miss.** A log's copies lie on its own server, and by our estimate two logs with their copies need more than that server carries. Left to try: a log that leaves a server which is only full.
And a transaction that is refused in the first 12 s still waits twice. The test is `known_bug_the_month_end_restarts_on_a_partly_slow_bucket`.

Two more runs at the full size, on 32 and on 16 nodes, ended while the data was being loaded. The machine's load average was over 250 on 32 cores, and the loader gave up after refusals for "a change of owner".

## The double restart has no margin left

With a copy of each batch, the eight seeds of `--percent 1 --rounds twice --down-millis 4000` have longest outages of 26.8 to 29.8 s, and the last gives up two transactions. All eight passed on d564cdf0.
That test was expected to fail in that seed, until [it had a margin again](fewer-bytes-before-a-takeover.md).

We tried putting compaction off while takeovers queue. All eight then passed, but the mean stayed at 27.8 s. That was luck, so we did not keep it.
The link is full from 12 s to 27 s after the kill, and about 9 MB of that is segments being read.
