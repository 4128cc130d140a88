# How many takeovers at once

Kind: decision. Area: ownership. Status: replaced.

## The problem

After 200 nodes restarted under 60,000 tx/s, databases were claimed at 4,000 a second, and 1,533 transactions were given up after 30 s.

**The rate was our own limit.** A node allowed itself 16 takeovers at once. By the code, one took eight to fourteen round trips there,
because it was usually the node's first from that estate. 3,200 at once, at 0.75 s each, is 4,300 a second.

**The 30 s were probably spent in the clients.** By the nodes' logs, nearly every database was claimed within 20 s. But a request that waits
1.5 s for a takeover is refused, and the generator's retry joins the end of a queue that was by then over 10 s long. Two refusals were enough.
[The same](cold-parts.md) was seen directly in another run. `bench` now times each database's outages as well as each transaction.

## The changes

**The limit adapts.** A higher fixed one would suit S3, but a bucket that is itself the limit would then be slow for logs and heartbeats
too. So a node starts from the old limit. While takeovers are queueing and the bucket answers within 180 ms, each that ends makes room for
two, up to four times as many.

**The executor names the estate's floor.** Finding it took a LIST, a GET and a LIST. The executor has done that already, and a last floor is
never deleted, so the others need only the GET. Sending the floor itself would save that too, but it can be megabytes.

## Measured

**On separate machines, the full restart claimed no faster than before:** about 2,700 a second for 15 s, and 4,200 at best. Bucket requests were failing
meanwhile, so we take the limit to have been the local bucket, which had 24 cores where it had had 32. Yet 60 transactions were given up, against 1,527, and
the backlog took 35 s, against 41. After the split in the same run, claims reached 6,600 a second.

The rest is from ten cores that other work also used, with `bucketbound scale restart`.

A tenth of that run, with a build in which 20 nodes start from 16 takeovers each (`--nodes 20 --merchants 4000 --rate 6000 --askers 1000`), twice:

| | All databases have answered | Longest outage under the load |
|---|---|---|
| A fixed limit | 4.2, 6.5 s | 3.3, 10.3 s |
| An adapting limit | 3.0, 4.6 s | 3.0, 5.2 s |

Larger clusters are limited by the ten cores, and show only the saving in requests. Both kept every answer right.

| | Before | After |
|---|---|---|
| 100 nodes, 20,000 databases, 2,000 tx/s: all have answered | 11.6 s | 12.2 s |
| The same: listings of floors | 18,100 | 520 |
| 200 nodes, 40,000 databases, 2,000 tx/s: all have answered | **57.6 s** | **63.9 s**, 27.5 s |
| The same: longest outage under the load | not timed | **85.4 s, 38.6 s** |

The 200-node runs **missed the bar.** Local nodes run at a low priority, and compilers had some of their cores: in the last run we counted
up to ten, and none for part of it. So those figures compare nothing.

## Left as it is: a split costs 13 s

The smaller side waits for heartbeats to show that the others are alive (up to 7 s), and then 40 ms for each node (8 s). Overlapping the two
would save about 5 s. But that patience is what keeps [a slow cluster](two-hundred-nodes-on-one-machine.md) from restarting itself, and a machine that
vanishes costs 15 s in any case, so we left it. In the last run on 200 nodes, though,
the split's outage was the longest, at 25.2 s. It began during a jam.
