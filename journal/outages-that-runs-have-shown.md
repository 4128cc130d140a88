# Outages that single runs have shown

Kind: check. Area: failover. Status: done.

These are the figures behind the [open outages](../docs/limits.md#outages), from a3d88760 and earlier builds.

| Symptom | When |
|---|---|
| [A database was unavailable for 36 s, and 4,500 transactions timed out](restarts-on-a-narrow-bucket.md). The guarantee is 30 s | All 25 nodes were restarted twice in a row, at 15,000 tx/s, with 5 GB behind a link of 100 MB/s |
| [Hundreds of transactions a second timed out](restarts-on-a-narrow-bucket.md), and the load did not catch up in 95 s | The same cluster was restarted once, while a sixth of the bucket was slow |
| [About 1,000 transactions timed out](restarts-on-a-narrow-bucket.md#one-partition), and the load did not catch up in 77 s | All 16 nodes were restarted at 30,000 tx/s, on a bucket of one partition, as a new one of S3's is |
| [The load takes a minute or more to catch up, and some transactions time out](holding-on-starved-machines.md#on-200-nodes). The guarantee is 30 s | All of 200 nodes restart at 60,000 tx/s, with one core for each. That was an earlier build. With two, they keep the guarantee |
| [Payments' p99 rises from 230 ms to 370](month-end-over-4-tb.md#where-a-payments-time-goes) | Among 200 nodes, one machine gets only half of its processor time. Its nodes keep their databases |
| [Databases were unavailable for up to 40 s](runs-on-separate-machines.md#after-the-cure). The guarantee is 30 s | 25 or 100 nodes were lost at once, while the bucket's server was short of processors. That was an earlier build, and has not been run again |
| A paused or cut-off node's databases are unavailable for up to 3.4 s. The guarantee is 3 s | It is [the sequencer of 8 nodes at 60,000 tx/s](figures-of-earlier-builds.md#one-failure), or [the host is short of processors](the-check-of-stored-code-and-damaged-packs.md#runs-under-faults) |
| [A killed node's database was unavailable for 4.0 s](figures-of-earlier-builds.md#locks-and-indexes), and its neighbours' p99 was 2.6 s | It had 3 GB and 1,600 tx/s, on nodes of 512 MiB |
| [Healthy databases wait up to 1.13 s](figures-of-earlier-builds.md#one-failure). The guarantee is 1 s | The sequencer of 200 nodes is paused, or a node of 8 begins to run for a tenth of the time |
| [A limping node keeps its databases](over-in-three-seconds.md#at-full-size), and fills a shared pool | Other nodes are short of processors too |
| [Healthy nodes' payments stalled for up to 1.4 s](bug-waits-on-a-busy-host.md). The guarantee is 1 s | Another node is paused or cut off, on a host that is short of processors |
| [Healthy nodes' payments may stall for 2 s](holding-on-starved-machines.md#what-we-built). The guarantee is 1 s | A node fails while others log that they "keep stalling". We infer this from the code |
| [A refusal took 5.3 s](bug-waits-on-a-busy-host.md). It should take at most 5 s | A node is cut off from the bucket and not replaced at once, as in a cluster of one or two, on a host that is short of processors |
| [Refusals took up to 8.0 s](the-check-of-packs-the-feed-and-upgrades.md#runs-under-faults). They should take at most 5 s | The cluster and its host are both overloaded. The cause is not known |
| [A restart of four nodes took 48 s](bug-waits-on-a-busy-host.md). The guarantee is 30 s | The host is overloaded |
| [A restarted node did not open its port in 40 s](bug-waits-on-a-busy-host.md) | Once, on a busy host. The cause is not known, and 600 more such starts did not show it |
| [Writes of 8 MB took up to 25 s](the-last-check.md#what-broke), and held up a payment in their database. The guarantee is 20 s | They met an 8 s outage of the bucket, on a busy host |
| [Writes waited up to 1.06 s](an-index-beyond-the-caches.md#figures) for `CREATE INDEX CONCURRENTLY`. The guarantee is 1 s | Every write changed the new index, the database was seven times the disk cache, and the host was short of processors |
| [A large database's p99 was over 4 s at 1,600 tx/s](an-index-beyond-the-caches.md#what-failed) | Its traffic was spread evenly over ten times its disk cache, on a host that was short of processors |
| [About 30,000 transactions were given up after waiting 2 s](what-the-edge-fixes-cost.md#the-run-that-gave-up) | In each of two runs at 120,000 tx/s on a busy host. It looks like a shortage of processors, but no logs were kept |
| [The p99 was 10 s](figures-of-earlier-builds.md#data-beyond-memory) | A node of 512 MiB served 5,000 tx/s over 2 GB, and its misses went to a virtual disk. The cause is not known |
