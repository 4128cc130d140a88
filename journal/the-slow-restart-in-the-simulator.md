# Looking for the half-speed restart in the simulator

Kind: check. Area: failover. Status: done.

After a restart of 200 real nodes, the cluster ran at half the offered rate for 30 s with nothing saturated. We tried to reproduce that with
`sim forecast --restart --hop-micros 1000`, on `18e2d771`, which already has one judge of sequencers. **It did not reproduce, so the cause is not known.**

| Nodes | tx/s | Databases | Connections | The bucket | Commits in each second after the restart | Longest wait |
|---|---|---|---|---|---|---|
| 20 | 6,000 | 4,000 | 1,800 | 20-80 ms | 0, 6,372, 11,745, 5,979 | 2.3 s |
| 200 | 10,000 | 7,000 | 3,000 | 20-80 ms | 36, 2,634, 16,131, 20,885, 10,050 | 2.7 s |
| 20 | 6,000 | 4,000 | 1,800 | 100-300 ms | Hardly any for 4 s, then 493, 2,706, 4,924, and 6,000 to 7,100 | 6.8 s |
| 20 | 6,000 | 4,000 | 1,800 | 4 MB/s | Under 2,900 for 11 s, then 3,300 to 7,200 | 12.9 s |

The first row has the real run's load, databases and connections for each node. So neither that, nor the number of nodes alone, is enough.
The last row ran before [carrying gave way on a narrow link](carrying-batches.md#on-a-link-with-little-to-spare), which may explain its second half.

What the simulation lacks is where to look next: databases of more than a few pages, with reads of old rows and prefetching; processors that take time, some twice as much;
and the cost of opening connections. By Little's law, 18,000 connections at 30,000 tx/s held each transaction for 0.6 s, so one transaction in eight waiting out a deadline of 4 s would be enough.
