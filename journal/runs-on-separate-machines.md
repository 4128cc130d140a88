# Runs on separate machines

Kind: check. Area: speed. Status: done.

These runs are of earlier builds. [The manual](../docs/performance.md) has the current figures.

The month-end workload over 40,000 databases, with nodes, bucket and load generators on machines of their own. The build is `ce5be55`, except [where we say](#after-the-cure).
**We could get 38 machines, so 200 nodes ran eight to a machine,** except in [one later run](#restarting-200-machines). Nothing here ran on real S3. Every run was made once.

| Aim | Result |
|---|---|
| 200 nodes hold 60,000 tx/s with each kind's p99 under 250 ms | **Missed:** 272 ms for payments over 170 s, on hosts that withheld up to 38% of a machine's time. `a4399f5` had 227 ms on other machines |
| At most 200 bucket writes per 1,000 transactions | Met: 188, snapshots included |
| The history of six faults passes the checker | **In one run of two.** In the other, a bucket server was starved, and [the cluster never recovered](#the-run-that-collapsed). [100 nodes now recover](#after-the-cure) from the like; 200 have not been run again |
| None of the 40,000 is out for more than 30 s | **Not shown.** In the better run, 800 recorded databases were out for 17.3 s at most, but 341 of 16.6 million transactions were given up after 30 s |
| 200 machines restart twice over 30 GB at 60,000 tx/s, in 20 s | **Missed.** [The load of 33 GB failed, and over 3.3 GB the cluster did not recover in the 33 s that we watched](#restarting-200-machines). Ten machines took 7.5 s |
| Restarting each node in turn loses nothing, and pauses no database for 2 s | Met on 8 nodes at 24,000 tx/s, with `abaf560`: 1.1 s at most |

## The machines

Virtual machines of 8 cores and 32 GiB on shared hosts, about 3 ms apart. Their traffic goes through tunnels that run on their own cores. Processors differ
by up to a factor of two, and at times hosts withheld over half of a machine's time. So these figures are noisy, and say more about scaling than about speed.

The local bucket, at 20-80 ms and with S3's limits for each prefix, was **spread over six machines**. Six generators had a machine each.
The data was 668,000 customers, with two invoices each. Requests' bodies were left unsigned, as they are over HTTPS.

## Throughput

A p99 is over all generators' histograms, and runs from when a transaction was due. The 170 s run had 18,000 connections, and the others 30,000. Every answer was right.

| Nodes | Machines | Seconds | Offered | Committed | Per node | p99 of read, write, payment (ms) | PUTs per 1,000 |
|---:|---:|---:|---:|---:|---:|---|---:|
| 8 | 8 | 20 | 60,000 | 60,135 | 7,500 | 190, 191, 216 | 24 |
| 8 | 8 | 20 | 90,000 | 90,003 | 11,300 | 219, 221, **262** | 16 |
| 8 | 8 | 20 | 120,000 | 119,909 | 15,000 | **257, 263, 315** | 14 |
| 8 | 8 | 20 | 150,000 | 149,771 | 18,700 | **433, 439, 538** | 12 |
| 50 | 25 | 20 | 60,000 | 60,045 | 1,200 | 176, 177, 204 | 102 |
| 50 | 25 | 20 | 90,000 | 90,030 | 1,800 | 203, 207, **255** | 75 |
| 50 | 25 | 20 | 120,000 | 119,932 | 2,400 | 213, 217, **254** | 63 |
| 50 | 25 | 20 | 150,000 | 149,759 | 3,000 | 225, 231, **268** | 54 |
| 200 | 25 | 170 | 60,000 | 59,952 | 300 | 217, 221, **272** | 188 |
| 200 | 25 | 20 | 90,000 | 90,143 | 450 | **364, 402, 491** | 144 |
| 200 | 25 | 20 | 120,000 | **109,540** | 550 | **2,230, 3,543, 3,052** | 155 |
| 200 | 25 | 20 | 150,000 | **114,579** | 570 | **3,455, 4,723, 4,284** | 155 |

![200 nodes at 60,000 tx/s for 170 s. Latencies are the slowest generator's](plots/fleet-200.svg)

**More nodes than the load needs make it dearer, and no faster.** A thin log waits up to 30 ms for company where a busy one waits 10, and a payment
waits for two logs and a record. [Other pacing](pacing-thin-logs.md) gains little.

**The ceiling of 200 nodes is about 110,000 tx/s.** There, tries are refused after a second or two, and writes wait longer than reads, which points at the busiest
databases' locks. Each of those nodes had two threads on a crowded machine. We did not confirm it. Eight and fifty nodes were not offered more than 150,000.

## Faults

200 nodes at 60,000 tx/s, one fault after another for 275 s. Beside the load, 200 recorded clients and their probes used 800 more databases.
The table is of the run that recovered, whose build was without LTO.

An outage of one of the 40,000 runs from when a transaction was due until the database answers that generator. It includes the wait for a connection
and for a payment's other database, and goes on after a transaction is given up, so it overstates.

| At | Fault | Longest outage of the 800 | Of the 40,000 |
|---:|---|---:|---:|
| 15 s | One node paused for 20 s | 12.7 s | 12.7 s |
| 48 s | One machine's eight nodes cut from the bucket for 32 s | 17.3 s | 18.5 s |
| 92 s | Wall clocks moved by up to 7 minutes either way, and back 15 s later | Under 2 s | Under 2 s |
| 117 s | The nodes split 96 to 104 for 35 s, both sides reaching bucket and clients | 16.3 s | **Over 30 s** |
| 185 s | Two machines cut off from everything, and their sixteen nodes killed | 16.3 s | 16.7 s \* |
| 228 s | All killed at once, and 200 started with empty disks | 9.1 s | 12.6 s |

\* Leaving out a few readings that go back to a transaction given up in the split. The longest of those is 67 s.

![Throughput and latency through the faults](plots/fleet-faults.svg)

The checker passed 527,146 commits on all five promises, and the audit found all 8,541,609 acknowledged writes, with the books off by nothing.
The 341 transactions that were given up date from the split, when each retry waited up to 6 s for a connection.

### The run that collapsed

We ran the same faults once more, with the two machines really destroyed. This time one bucket server's host was withholding over half of its time. The cluster got over the first three
faults. In the split, requests to the bucket began to fail, throughput fell to about 3,000 tx/s, and nodes were fenced for late heartbeats. **It did not recover,** after the full
restart, or in the 90 s after the host had relented. Neither the audit nor the checker could finish, so that run's answers are unchecked.

Once recovering a log took over 5 s, every node that wanted it began it too, and each walked the same undecided records. [The journal](recovering-on-a-weak-bucket.md) has how we reproduced that
on one machine, where the old build collapsed in four runs of four, and the cure, with which it recovers in 35 to 40 s.

Earlier builds failed too. With only three bucket servers, a full restart left databases out for 48 s. [bugs-found.md](bugs-found.md) lists each run.

### After the cure

By then we could get only seven machines. So this is `5e29a43`, without LTO, on **100 nodes, 25 to a machine, at 12,000 tx/s,** with 40,000 databases and one bucket server. From just before the split, sixteen busy loops shared that server's eight cores.

| Fault | Longest outage of the 800 |
|---|---:|
| One node paused for 20 s | 16.1 s |
| The nodes split 50 to 50 for 35 s | 14.7 s |
| Databases moving back after the split | 12.2 s |
| One machine destroyed, with 25 nodes, while they were still moving | **35.6 s** |
| The other 75 killed at once, and started with empty disks | 12.5 s |

It recovered each time. Promises 1 to 4 held over 393,606 commits, and the books were off by nothing. **Promise 5 did not:** 13 databases were out for over 30 s, and 8,002 of the load's 2.7 million transactions were given up.
The machines had run out of ports for their connections to the bucket.

`a663cdd` [closes fewer](recovering-on-a-weak-bucket.md#ports). With it, the same faults on seven other machines left **none of the 40,000 unanswered for more than 20.0 s.** No machine ran out of ports, 6 transactions
were given up after 30 s, and the audit found every acknowledged write. **But that run has no verdict from the checker:** we stopped the recorder a minute after its load had ended, before it had finished.

So we ran it once more, and waited. **The checker passed all five promises** over 429,968 commits, and the audit balanced. But the longest outage of the 800 was 27.8 s, in the split, where we expect 15 and have no explanation.
By the generator's measure, which overstates, one of the 40,000 went unanswered for **37.5 s**, and 23 transactions were given up.

## Restarting 200 machines

200 nodes of 2 cores, each on its own machine, with ten bucket servers and ten generators of 6 cores, and 18,000 connections. The build had [the work on restarts](restarting-over-real-data.md) but for
its last change to the prefetcher. It was without LTO, and had counters added. We had the machines for nine minutes, so there was one try, and **it failed.**

1. **Loading 33 GB failed.** Six of the ten loaders were refused, or lost a node, for over a minute. One bucket server, which has 14.5% of the keys, was saturated, and 30 nodes were replaced for being slow to reach it.
   So we loaded another 40,000 databases, of **3.3 GB**, in 53 s, and ran on those.
2. **Calm, for 70 s at 60,000 tx/s,** nothing was given up, at 115 PUTs per 1,000. The p50 and p99 were 85 and 209 ms for reads, 93 and **306** for writes, and 188 and **372** for payments, as the generators' medians.
3. **In the first restart only 73 nodes came back.** Our script started each 0.3 s after the kill, and the other 127 found their port still taken, and exited. The 73 served 17,000 tx/s after 4 s, and 35,000 to 53,000 from 14 s on.
   That is less than was offered, so after 30 s transactions were given up.
4. **In the second, 35 s later, 199 came back** within 2 s, to a load that was already 19 s behind. They committed only 6,000 to 14,000 tx/s until it ended 33 s later, and gave up most of the rest.
   The same bucket server was saturated again, and passed its limit of 20,000 open files. It is named in 995 of the 1,033 failed requests that the nodes logged. 61 nodes were replaced for being slow.

Neither the audit nor the checker had finished when our time ran out, so **that run's answers are unchecked.** The server's limit was its machine's network, and S3 has no such single server.
But one slow part of a bucket should not cost the rest their service, or nodes their leases, and that is [not mended](restarting-over-real-data.md#left).

A rehearsal, at a twentieth of the size and with an earlier state of the same work, passed. It had ten nodes of one core and two bucket servers, with 2,000 databases and 1.65 GB, at 3,000 tx/s. In two restarts with empty
disks no database went unanswered for more than 7.5 s, nothing was given up, the checker passed all five promises, and the books were off by nothing.

## Capacity and cost

For 60,000 tx/s, at S3 Standard's request prices. Machines are extra.

| Nodes | Cores | Highest rate kept up with | Requests, a million transactions | An hour at the peak | A month idle (modelled) |
|---:|---:|---:|---:|---:|---:|
| 8 | 64 | 150,000 or more | $0.12 | $27 | $100 |
| 50 | 200 | 150,000 or more | $0.51 | $111 | $630 |
| 200 | 200 | 90,000 | $0.95 | $206 | $2,500 |

For Fernhill we would run 12 to 16 nodes of 8 cores at month-end, and three or four between. That is a judgement from the rows above, not a run.

**Extrapolated to 4 TB.** Storage is about $92 a month at $0.023 a GB. Log writes do not depend on size. But all our data fitted in memory: a page that
is in no cache adds a round trip, and 4 TB over 16 nodes needs 250 GB of `--cache-size` each to avoid that. Snapshots would upload more, too.

**Extrapolated to 1,000 nodes.** At 60,000 tx/s each would still write about 36 objects a second: 600 per 1,000 transactions, or $650 an hour. Each would
hold 2,000 peer connections, and the members' prefix would serve 700 to 1,400 listings a second. The ceiling would not rise with them, because the busiest
database has 2.7% of the traffic and runs on one node.

## Running it yourself

```sh
# On each bucket machine. It checks no credentials, so keep the network private.
bucketbound bucket --listen 0.0.0.0:9000 --dir /var/tmp/bucket

# Everywhere else. With real S3, leave out the servers.
export BUCKETBOUND_PASSWORD=... AWS_ACCESS_KEY_ID=x AWS_SECRET_ACCESS_KEY=x AWS_REGION=us-east-1 AWS_UNSIGNED_PAYLOAD=true
export BUCKETBOUND_BUCKET_SERVERS=http://b0:9000,http://b1:9000,http://b2:9000,http://b3:9000
DATA_FLAGS="--addresses n0:5544,n1:5544,... --seed 4 --generators 6 --customers 67000"

# On each node's machine
bucketbound node --bucket s3://fleet/c --listen 0.0.0.0:5544 --peer-listen 0.0.0.0:5545 --advertise $(hostname):5545 --cache-dir /var/tmp/cache

# Once, and then on generator G of 0 to 5, with one START in Unix time. Give each bucket server to one generator.
bucketbound bench $DATA_FLAGS --load-only
bucketbound bench $DATA_FLAGS --generator $G --bucket-url http://b$G:9000 --start-at $START \
    --rate 10000 --connections 3000 --lanes 2 --duration 275s --json > $G.json

# Meanwhile, if you inflict faults
bucketbound chaos --addresses n0:5544,n1:5544,... --databases 800 --duration 285s

bucketbound bench --merge [0-5].json --plot timeline.svg
```

Each run needs an empty bucket. For tens of gigabytes, let every generator load its share, with `--load-only --generator $G`, and add `--data-zipf 0.5`: one database loads at a few megabytes a second.
The 200 machines had that, with `--generators 10` and `--customers 6000000`, and then `--customers 600000`. To restart them, run this on every node's machine at one time:

```sh
kill -9 $PID; wait $PID; rm -r /var/tmp/cache    # and start the node as before
```
