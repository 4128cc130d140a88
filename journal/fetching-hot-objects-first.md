# Hot objects are fetched at once, and the rest slowly

Kind: decision. Area: storage. Status: current.

## The problem

After a restart with empty disks, each node filled its disk as fast as the bucket allowed, busiest database first. Nearly all of those bytes were old invoices.
The prefetcher gives way only once its reads are 100 to 200 ms late, and by then every commit is as late.

## The choice

A miss is counted as worth 256 KiB. An object is fetched whole as soon as its misses are worth its size, so the small objects that snapshots write come after one miss, and 8 MB of old rows after 32.
That needs no record of which pages were hot, and it also works for a successor. The other objects still come, at a pace that fills the disk in half an hour.

## Measured

One run each, on four virtual machines, with a twenty-fifth of [the large run](month-end-on-200-nodes.md): 8 nodes, 32 GB, 1,600 databases, 2,400 tx/s, and two bucket servers of one core. The builds were `--profile quick`.

| After a restart of all nodes | Before | After |
|---|---|---|
| Longest wait | 5.4 s | 3.4 s |
| Each second's worst p99, from 11 to 30 s | 486 to 2,796 ms | 225 to 281 ms |
| Tries refused | 315 | 0 |

The second run was over the same bucket, a minute later. Its nodes also waited for each other before they took clients, which [made no difference](month-end-on-200-nodes.md#what-we-got-wrong) when we tried it alone.
We did not run `bench --cold` again, where all the data is hot.
