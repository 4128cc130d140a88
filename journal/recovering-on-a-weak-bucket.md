# A slow recovery must not make more work

Kind: decision. Area: failover. Status: current.

## The problem

[On 200 nodes](runs-on-separate-machines.md#the-run-that-collapsed), a split came while one bucket server was starved, and the cluster never recovered, not even when the load had ended
and the server had its processors back.

**Our first reading was half of it.** We blamed walks: each of 200 executors reads the same undecided records. But over a quarter of the failures logged late in that run were for *logs*, and each log
is meant to be read [once, by its executor](winding-up-a-log.md). The code showed why. A node waited 5 s for the executor, and then did the work itself. So once a wind-up took 5 s, up to 200 nodes
began each of 200 logs, 256 reads at a time. Two bucket servers spent the rest of the run in the kernel, with cores to spare, which looks like connections. Our copy of the logs had cut the errors short.

We then made it happen, in two ways.

- **Simulated:** the bucket got a limit on its rate, and a queue. In `successors_share_a_weak_bucket`, 2,000 payments a second pile up behind one record, and then all 20 nodes die.
- **On real processes:** `scale restart --sick` silences a sixteenth of the bucket before the kill, and `--starved` pauses its process for most of each 100 ms afterwards.
  The old build collapsed at the first try, with the bucket out of files and the nodes out of ports. A starved bucket alone, with nothing in doubt, had not been enough to collapse it, though on 200 nodes the load saw an outage of 36 s.

## What we changed

1. **An errand is waited for longer the slower the bucket is:** 5 s at 20-80 ms, and 40 round trips beyond that. Then everyone passes to the *same* next in line, and waits twice as long for that one.
   A node that the bucket does not answer says so at once. (`node/src/errands.rs`)
2. **A walk of more than 32 records is the teller's errand.** Shorter ones stay local, so the usual stall depends on no other node. All of a node's searches share one graph, so
   the teller reads each record once for 200 askers. That also ended the limit of four walks, which one hung key could use up. (`protocol/src/walk.rs`)
3. **A shard that has been stalled for 1.7 s refuses prepares,** so the pile stops growing.
4. **The reads of each dead log go through a window** that grows while they take under a second, and shrinks when they do not. (`bucket/src/window.rs`)
5. **A log that lags by over 250 ms writes less often.** Nothing behind the slow position could be durable anyway.
6. **A request that has lost its race runs on,** so that its connection is not closed. See [Ports](#ports).

## Measured

Simulated, two seeds each, while we built it. We edited the story's constants for each column. The figure is seconds from the restart until the whole backlog was paid; a dash is a jam at the story's deadline.

| | Pile of 3 s, 2,000 requests/s | 7 s, 3,000 | 7 s, 1,500 | 12 s, 1,500 | Records read, at 7 s and 1,500 |
|---|---|---|---|---|---|
| Before (`d5c5bc6`) | – | – | – | Not run | 26,600 and unfinished |
| 1 and 2 | 7, 7 | 7, 6 | 15, 14 | 18, 17 | 1,800 |
| 1, 2 and 3 (`1bdc2ba`) | Not run | Not run | 14, 14 | 16, 18 | 900 |
| The same without 1 | Not run | Not run | 14, – | –, – | |
| The same without 2 | Not run | Not run | 20, 21 | –, – | 12,000 |

So it takes both 1 and 2. Change 3 halves a walk here, and matters more the longer a stall lasts.

On real processes, one run each, on 24 to 28 shared cores:

```sh
bucketbound scale restart --nodes 100 --merchants 20000 --rate 15000 --askers 2000 --warm-up 8s \
    --sick 10s --starved 85 --node-flags "--bucket-connections 4096"
```

| Build | Until all 20,000 have answered | PUTs to logs meanwhile |
|---|---:|---:|
| Before (`ce5be55`) | **Never:** under 20 tx/s after a minute, 23 nodes fenced | |
| 1 to 3 | 47 s | 57,900 |
| And a gap that follows the round trip (`fbd4068`) | 42 s | 18,500 |
| And instead one that follows the log's lag, from 150 ms (`8907855`) | 42, 45, 38 s | 21,000 |
| And the window, aiming at half a second (`d34db45`) | 61 s | 60,900 |
| The window aiming at a second (`61b2eab`) | 39 s | 23,600 |
| A window for each log, and none for takeovers (`5e29a43`) | 34 s | 24,800 |

The two gaps gain the same. We kept the lag, because the estimate of a round trip remembers a hiccup for 128 requests, and a wider gap makes those come more slowly still.
We then moved its start to 250 ms, so that it cannot touch a run that meets its bar. With a window at half a second, logs hardly lagged, and so took the capacity that the recovery had left.
At a second, the window gains nothing here. It is for a bucket weaker still, where a fixed number of reads is a queue of many seconds.

Then alternately, three runs each, on 32 cores of an otherwise idle AMD EPYC. The old build has only the two flags added.

| | Old (`86446e3`) | New (`5e29a43`) |
|---|---|---|
| The command above: until all have answered | Never, in all three | **35, 40, 39 s** |
| The same: nodes fenced | 8, 6, 11 | None |
| The same: the load's longest outage, with the 10 s of sickness and its own queue | No end | **59, 62, 63 s** |
| The same: transactions given up | Not counted | 162,000, 235,000, 206,000 |
| `bench --nodes 8 --warm-up 3s --duration 15s --patience 2s`, worst p99 at `--rate 60000` | 180, 180, 180 ms | 180, 180, 179 ms |
| The same at 120,000 | 198, 192, 202 ms | 192, **275**, 190 ms |

In the run at 275 ms the processors waited 49 s for their host, against 5 to 8 s in the old build's runs, but so they did for 42 s in the run at 190.
An earlier comparison with `9673336`, without LTO and for 20 s, had both builds miss 120,000: 1,652, 502 and 214 ms for the old, and 1,535, 2,024 and 496 for the new.
With `--slow-tail 0.5` at 60,000 they had 303, 278 and 268 ms, against 279, 283 and 281.

**That still misses 30 s.** The bucket has 15% of its time, and 20,000 takeovers need some 130,000 requests. What changed is that the work gets done.

## Ports

On [separate machines](runs-on-separate-machines.md#after-the-cure), `5e29a43` did not collapse, but 13 databases were out for up to 36 s. The nodes' requests were failing for want of a port, 25 nodes to a machine, and live nodes lost their leases.
HTTP/1 abandons a request by closing its connection, whose port then rests for a minute, and on an uneven bucket up to a fifth of requests are copied. That is our reading; we did not count ports there.

Now a loser has 3 s to finish. With `bench --nodes 8 --merchants 400 --rate 20000 --connections 2000 --slow-tail 10 --duration 12s --warm-up 1s`, the machine opened 4,817 connections where it had opened 9,547,
by `/proc/net/snmp`, one run each. Both counts include the clients' 2,000 or more. Run again on separate machines, the nodes logged no want of ports where they had logged it 231 times.
The margin is thin: a machine still had up to 19,900 closed connections resting, and Linux has 28,000 ports for one address. Those count connections to peers too.

## What we got wrong

The first version passed its story in 60 seeds of 60. An unrelated change of one byte in a message made seed 9 jam, and a second reader then reproduced five stalls. Each has a story now.

| Mistake | Cost, simulated | Now |
|---|---|---|
| We sized reads by the number of deaths, not by the bucket. At half the capacity the queue outgrew every timeout, and logs were read eight times over | 115 s | The window |
| A teller that began to shut down passed its walk to the next in line, who was waiting for it | 15 s | Whoever is asked does the work itself |
| The next in line waited out a stuck executor all over again | 90 s | The same. And an executor that is stuck calls for help, and looks out for another's last floor |
| A node that could write but not read went on saying that it had payments in hand | As long as the fault | It says no, and takes no more prepares on shards that are waiting. Nothing stays in hand for over 2.5 s |
| Waiters that hold other locks could keep a shard's plain writes out for ever (older) | As long as the load | The two take turns |

Four of the fixes were wrong at first too. Another reader found the last two.

- **To a quiet node, one hung key looks like a lost bucket.** Tellers refused one after another, and 13 of 20 nodes walked. So a node that is walking tests its silence with other requests.
  Doing that always told deposed owners of their seal early, and four deliberate mistakes went uncaught, which is how we noticed.
- **Ending trust after 1.7 s** sent everyone to the bucket in a 2 s stall, and failed `few_go_to_the_bucket_for_a_stall`.
- **One window for all of a node's recoveries** let a log that hung hold up every takeover, for up to 97 s, and throttled a bucket that was only far away.
- **Waiting 30 s on any bucket that was not prompt** used up all of promise 5, at only 100-200 ms.

Left, and only reasoned: the teller answers a batch when all of it is decided, so one hung record delays the rest; 256 hung records stop its reading; and an executor that refuses once is passed over while it goes on working.
