# Watching a cluster, and restarting it in turn

Kind: decision. Area: operations. Status: current.

## Views

`pg_cluster` is a throwaway SQLite image, filled from the nodes' statuses for each request and queried by the real engine.
Functions that return text would have had no WHERE or JOIN. Tables in a real database would have cost an idle cluster bucket
writes, and failed just when they were needed. We meant to call it `bucketbound`; but `pg_` names were already readable by
the administrator alone and writable by nobody, so that name needed no rule of its own.

## Metrics and logs

A transaction costs two clock readings and three atomic additions. In a `perf` profile of a node under `bench`, the counting
was 0.26% of the samples. Page hits in memory are not counted, as that would be a shared write for each page; misses are.

Takeovers and forced verdicts are summed by cause and by the node at fault, and logged once a second. Forcing used to log a
line for each record.

## Restarts

```sh
bucketbound bench --nodes 8 --merchants 40000 --rate 5000 --duration 165 --warm-up 10 \
  $(for t in 2 22 42 62 82 102 122 142; do echo --fault restart@${t}s; done)
```

The bar is 2 s for each database. The first runs shared 32 cores with other work, at a load average of 70 to 130. No request failed in the two that finished, and their books balanced.

| Run | Longest wait for the restarted node's databases, node by node |
|---|---|
| 4 nodes at 8,000 tx/s | Abandoned: the nodes were starved of CPU, and the median reached 11 s |
| As above, with its default of 750 connections | 1.2, 1.4, 1.4, **2.4, 6.6, 5.4, 3.9, 7.4 s** |
| With `--connections 4000`, to find the cause | 1.1, 1.2, 1.3, 1.4, 1.3, 1.4, 1.5, 1.5 s |

The second run missed the bar. Its waits were mostly in the generator: at p99, 5.7 of 5.9 s passed before a request was sent.
750 connections carry 5,000 tx/s only while the mean stays under 150 ms. In the third, no request was unsent for over 42 ms.
Both have a p99 of 300 to 700 ms for as long as restarts go on, since thousands of databases move out and back.

The abandoned run showed a real fault. A node with 10,000 databases could not hand them all over within its 25 s, and the
time limit dropped handovers half way, leaving those databases unserved until it exited. It now begins none after 20 s.

## Restarts, again

We repeated that command, with its default pool, on ten cores that other work also used. No request failed in any run.

| Build | The ten cores | Longest wait for the restarted node's databases | For any database |
|---|---|---|---:|
| Just before `59bc118` | Saturated by builds | 1.9, 1.0, 1.9, 1.4, **2.7, 4.2, 5.5, 8.2 s** | **17.7 s** |
| `36f9c46` | Saturated | 1.2, 1.1, **2.1**, 1.6, 1.5, 1.3, 1.8, **2.2 s** | **7.8 s** |
| `86b2708` | 30% to 100% busy | 1.1, 1.6, 1.2, 1.0, 1.0, 1.0, 1.2, 0.9 s | 1.6 s |

The last column is new, and **it found a bug.** In the second run one read waited 7.8 s while nothing else was slow, and was answered just after
a node had exited. A node that was shutting down refused to open a database for its peers, even one whose lease named it. So a database
that was handed to it at that moment was redirected to and fro, and nobody could claim it. Now it opens it. The story
`a_shard_arrives_at_a_node_that_is_leaving` fails under 96 seeds of 100 without the fix. Its first version failed under only one, because a
request from one of the node's own clients did open the database. The rest of the improvement is from having cores to spare, as far as we can tell.

The longest pause is at the exit, for databases that were too idle to be handed over: they wait a second for the log to be wound up.

**Requests go to a database's new home before it does.** Each first request there listed the leases and read one, only to be redirected. Now
a holder tells the new home what it holds, as soon as the members change (`a_newcomer_is_told_who_holds_its_shards`). We did not time that
by itself. The p99 still stays near 350 ms during restarts at this rate, since most databases are idle, and are claimed when next used.

On eight machines of their own, at 24,000 tx/s with the default pool and `abaf560`, we restarted a node every 25 s. Nothing failed, no database went unanswered for
more than 1.1 s, and payments' p99 over the whole run was 226 ms. A node took 17 to 23 s to leave.
