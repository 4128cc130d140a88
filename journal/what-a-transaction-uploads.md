# Snapshots use Zstandard, and successors keep large databases on disk

Kind: decision. Area: storage. Status: current.

## Uploads

Beyond memory, a transaction uploads the pages that it changed, and they stay as history. The goal was 7 KB in all.
These are single runs of `scale uploads --size 400MB --merchants 50 --memories 256MiB --rate 1500 --duration 100s`, on a development build and a busy machine.

| Pages | Dead pages allowed | KB of pages | Log | Manifests | Segments | All | Processor time |
|---|---|---|---|---|---|---|---|
| LZ4 | 60% of the live | 7.61 | 1.95 | 0.96 | 0.57 | 11.09 | 612 us, at another time |
| LZ4 | 100% | 6.38 | 2.38 | 0.97 | 0.55 | 10.28 | 748 us |
| Zstandard 1 | 100% | 4.46 | 2.34 | 0.95 | 0.54 | 8.30 | 778 us, beside the run above |

Zstandard takes 30% off the pages, and is kept. Large transactions still use LZ4, because their commit waits. Two earlier runs with Zstandard timed out while loading, at a load average near 70, where the one with LZ4 got through.

More dead pages take off 16%, and are not kept: rows that do not compress would then take over twice their size in the bucket. That was only the constant `DEAD_TENTHS`.
What is kept was not run by itself, and should come to about 9 KB. **The goal is missed.**

[Packs](packs.md) save requests, and none of the bytes above.

### Columns

The mean size of 1,000 pages that such a load had uploaded, tried in Python:

| Before Zstandard 1 | Bytes |
|---|---|
| Nothing | 1,664. Levels 3 and 6 gave 1,691 and 1,660 |
| Cell pointers as steps | 1,479 |
| And each cell less the one before | 1,457 |
| Or each cell's first 16 or 32 bytes in columns, as steps where that takes fewer values | 1,290 to 1,320 |

Tables did best with 32 columns, and indexes of random keys with 16, so `pages/src/columns.rs` uses those. A page of balances goes from 945 bytes to 226. Its processor time was not measured by itself.

### Merging

With columns, and Zstandard for manifests' tails, the run above uploaded 8.51 KB: 5.40 of pages, 1.32 of log, 0.92 of manifests and 0.87 of segments. It was starved, with a p99 of 30 s, so it cannot be compared with the table.
But that is four pages for each transaction, which changes about two. Beyond memory nearly every snapshot is a small object, and those were merged eight at a time. Up to 256 that have a thirty-second of a full object's size are now left alone.
In a test of 24 such snapshots, that took only 9% off the bytes. The next run of `scale uploads` timed out while loading, at a load average of 70. **So 7 KB is not shown,** and the processor time was not compared again.

## Warm successors

The owner of a database of over 64 MiB and 5 tx/s tells the next node in line of each snapshot, and that node's prefetcher fetches the objects. It does not choose hot pages: a database that does not fit is not followed.

| `scale successor` | Cold successor: p99 from 5 s after the kill | Warm | GETs of pages, cold and warm |
|---|---|---|---|
| `--large 1GB --rate 500`, for 15 s | 123 ms | 120 ms | 6,017 and 1,859 |
| `--large 3GB --rate 2000 --bandwidth 80MB`, for 30 s | 61,899 ms | 1,189 ms | 142,917 and 3,162 |

Each pair ran once, side by side. On a wide link a cold node fetches a gigabyte within the five seconds, so there is little to gain. On the narrow one, the warm successor still missed 250 ms.
The third node had at once begun to fetch 2 GB as the next in line. An owner now waits 30 s before it tells anyone. That was no cure: over 120 s, at a load average of 50 to 90, the p99 was 2,275 ms. 

With `--large 1500MB`, the p99 was 996 ms, and the last slow statements came 32 s after the kill. That is when the third node begins to fetch. Its window yields only once a piece takes 320 ms, and commits stand in the same queue.
A standby now has at most 2 MiB in flight, which adds 25 ms on that link. **That is not measured:** the one run since was starved, and had a p50 of 15 s before the kill.

Two more changes are for a mass restart, and come from reading the code. A node takes on no other's database while its own miss over ten pages a second, which `costs.rs` tests. And with each snapshot, a standby looked
for every frame of the database on its disk, which is millions for 110 GB. It now looks for each object's last.
