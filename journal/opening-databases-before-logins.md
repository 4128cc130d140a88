# After a restart of every node, databases are opened before logins are answered

Kind: decision. Area: failover. Status: current.

## The problem

[The last account](restarts-with-few-owners.md) left `twice` at 28 to 33.5 s. A try that fails at a time *r* after the kill is answered at *r* plus the clients' own queue, which is about 19 s.
The queue is bound by the link, and the tries fail because clients are let in while every database is closed. So we went after *r*.

Most runs below are a twentieth of the size. They used `dev` builds at a load average of 45 to 140 on 32 cores, so **they show mechanisms, and are not figures.** The first two ran side by side.

```sh
bucketbound scale restart --nodes 4 --merchants 2000 --size 500MB --rate 1500 --askers 100 --bandwidth 10MB --connection-limit 200 \
    --bench-flags "--connections 225" --warm-up 100s --rounds twice,slow --round-limit 110s --node-flags "--memory 1GiB --threads 2 --cache-size 512MiB"
```

| Each row adds to the one above | `twice`: longest outage (s), and given up | `slow` |
|---|---|---|
| e8630075 | 27.7, **22** | 19.0, 0 |
| The databases in the logs are opened unasked, and logins wait | 20.3, 0 | 24.3, **5** |
| Idle connections are given up soon, and the queue of openings is kept short | 18.5, 0. With every request logged: 21.5, 0 | 19.9, **59** |

Every answer was right. Which logs and terms lie on the slow server decides `slow` on four nodes, so that column ranks nothing.

## At half size

[The same command as before](fewer-bytes-before-a-takeover.md#on-real-processes), with `quick` builds on a quiet machine of 32 cores. The builds did not alternate. The new one has all of this entry, and [fewer copies of uploads](bug-copies-of-uploads-keep-a-server-overloaded.md#it-came-back).

| | [Before](restarts-with-few-owners.md), three runs | Now, two runs |
|---|---|---|
| `twice`: every node accepted connections (s) | 11.3, 10.6, 10.9 | 10.0, 10.0 |
| All databases had answered (s) | 20.4, 18.6, 20.0 | 19.7, 19.3 |
| Longest outage (s) | 28.6, 27.8, **33.5** | 20.2, 19.3 |
| Given up | **48,** 0, **7** | 0, 0 |
| `slow`: all databases had answered (s) | 16.7, 20.3, 19.5 | 17.5, 15.8 |
| Longest outage (s) | 23.6, 29.1, 29.3 | 18.5, 17.5 |
| Given up | 0, **11,** 0 | 0, 0 |

The load caught up in 51 to 64 s, and no node was fenced. The first run's audit passed, and we stopped the second during its audit.

**The full size did not get past loading.** At a load average of 224, one `CREATE TABLE` had no answer for a minute. One of eight small runs ended in the same way at a load average of 100.
Neither had restarted a node yet. It is [a wait on a busy host](bug-waits-on-a-busy-host.md), and older than this work: a release build of e8630075, on two cores beside eight busy loops, took up to 47 s over the same statement.
In the small run, 1,119 of them were slow, spread evenly from 1 to 58 s, and no request to the bucket failed. By our reading, work that has lost its thread waits for another without a limit, and newcomers pass it: `TenantThreads::run`.

## What we do

- **Each log's recovery owner has its databases opened,** those with most bytes first, once the nodes are back. They would all be opened soon anyway, if only to collect the log.
- **Logins wait until every node has opened nine in ten of its share, for 10 s at most.** A connection that is being made keeps its place in its client's queue. The port opens when it did before.
  Waiting alone [had lost](restarts-with-few-owners.md#options), because the link was idle meanwhile.
- **While the bucket refuses connections, idle ones are closed after 0.2 s.** See below.
- **For two minutes, a payment that meets a slow bucket is tried for its whole 4 s,** where it had 2. See below.

The outage is now the queue alone: 21.9 s in `sim restart --percent 1 --rounds twice --down-millis 4000`, where sixteen seeds had had 24.2 to 28.2. No try failed after the first kill.

**Part of the gain in `twice` depends on when the second kill comes.** It comes 3 s after the ports open, and so now finds no transaction under way. One that came just after the logins would fail a whole pool, as it would have before.

**The cost.** On a wide bucket, the first answer comes later by the time that the opening takes. A login waits even if its own database is open, or was idle.

## Idle connections starved the busy nodes

A temporary line logged every request. In the second row, the link was half empty, and one node had 11 connections for four seconds while its requests queued for 0.7 s. Only about 60 of the bucket's 200 were in use at times.
The rest were idle at nodes that had just had a burst: the HTTP library looks for idle connections once in each timeout, so 1.5 s means up to 3. The simulator does not model idle connections, which is why it never showed this.

After the change, about 160 were in use while databases were being opened. A short timeout at all times would cost a quiet node a handshake for most requests, so `stores/src/pool.rs` uses it only until 10 s after the last refusal.

## What was given up in `slow`

Both times, it was 45 to 85 s after the kill. The sequencer was found stuck for about two seconds, and payments were refused while the clients' queue was still 17 to 19 s long.
In the one that we looked at closely, fetching had just risen from 2 to 8 MB/s, as it does when rationing ends, and the slow server carries 1. We take it that the term lay on that server.
The longer patience is meant to outlast such a stall. We did not measure it by itself, and it does not remove the cause.

## What we got wrong

- **We first blamed the nodes' start,** which takes 4 s at half size and counts three times in `twice`. Twelve nodes took 1.3 s, and 25 took 2.2. Its fourteen round trips in a row could be about ten, which we have not built.
- **We opened 256 databases at a time, and went on after the logins.** On a narrow link, clients' takeovers then stood behind those, and `a_pool_of_connections_does_not_all_queue_for_takeovers` failed.
  The number now follows how long an opening takes, and none is begun once clients are in.

## How it meets the rest

It stores nothing, and opens a database exactly as a client's first request would. So it adds no rule to the protocol, and rights, the past, the feed and copies cannot tell. Databases that do not fit in memory are closed again as usual.
Before format 14 is in force a node waits only for its own share, since an older peer does not know the question. A node that was only fenced keeps its clients, and does none of this. The storms restart every node already.

Three tests relied on a restart of every node to leave databases closed, and now kill fewer nodes at once: `takeovers_read_a_spare_in_place_of_a_slow_segment`, `a_download_is_lost_after_a_stall` and `first_answers_take_few_round_trips`. Their limits are as they were.
The new ones are `clients_are_let_in_once_the_databases_in_the_logs_are_open` and `a_log_that_cannot_be_read_keeps_clients_out_for_only_ten_seconds`.

A second reading found two tests blunted. `first_answers_take_few_round_trips` now checks that its databases were closed. It no longer has a payment wait for two dead owners' logs.
`a_pool_of_connections_does_not_all_queue_for_takeovers` had 14 refusals with pacing switched off, where its limit is 3,000. Its link now lets hardly anything through while logins wait, which gave 1,852 without pacing and 1,434 with it.

## What is left

- **[The bug](restarts-on-a-narrow-bucket.md) stays open.** It needs a third run at half size, three at the full size, and a run on one partition. Four nodes gave transactions up in `slow` twice, and in their one run since the longer patience gave none up, with outages of 15.9 and 14.4 s.
- When rationing ends, frames, fetching ahead and snapshots flood a slow server again. Nodes could remember which prefixes were slow, and spare those for longer.
- The bytes are as they were, and so is the queue.
- No test covers the closing of idle connections.
- No test fails without pacing, which now gains little. Measure it at half size, and delete it if that agrees.
