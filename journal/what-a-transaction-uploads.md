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

### Compaction

The load had timed out because of [a bug in sharing threads](bug-a-long-load-waited-for-newcomers.md). Reading a small run's objects then showed that compaction moved 0.8 pages for each that had changed, and that padding was 6% of the bytes.
About half the pages never change, and they were moved again and again. A toy model of 6,000 pages, of which 40% or 60% keep changing, gave these pages written for each changed:

| Victims | 60% dead pages allowed | 80% | 100% |
|---|---|---|---|
| The emptiest, as before | 1.63, 1.75 | 1.23, 1.58 | 1.11, 1.44 |
| Weighted by age | 1.63, 1.61 | **1.28, 1.41** | 1.11, 1.29 |
| The same, with the survivors in an object of their own | 1.27, 1.36 | 1.23, 1.24 | 1.11, 1.22 |

The last row takes a second PUT, which costs far more than a day of the bytes that it saves. Compacting less often, to share that PUT, lost most of the gain. So victims are weighted by age, and 80% are allowed where compression saves a quarter.
Rows that do not compress take no more room than before. Others take up to an eighth more, in the disk cache too.

With `--size 500MB --merchants 40 --rate 2500 --memories 256MiB --duration 60s --page-cache`, on a development build and a busy machine, pages fell from 4.44 KB to 3.70, and the whole from 7.21 to 6.62. The two changes were not run apart.

### At the full size

With its defaults and the `quick` profile, `scale uploads` gave **7.06 KB:** 4.23 of pages, 1.03 of log, 0.92 of manifests and 0.88 of segments. Its longest wait while loading was 18 s. The model says that 100% of dead pages would take off another 0.4 KB. That was not run.

The case now empties the kernel's cache twice a second. Until then its misses had never reached a device.

| Processor time for a transaction | In memory | Beyond it |
|---|---|---|
| The smaller run above, from the kernel's cache | 358 us | 560 us, or 1.56 times. The p99 was 190 ms in both |
| The full size, from a virtual disk | 278 us | **1,068 us, or 3.8 times.** The p99 was 10 s |

**The goal of 1.5 times is missed.** We have no profile of that last run, and do not know why it fell behind. It made 130 PUTs a second for snapshots, where the one in memory made 21.
In a small run from the device, switching threads and notifying the device led the profile with 14%, and nothing else had over 3%. A write that misses also runs more than once.

A miss used to read the device twice: its page, by the attempt that would not wait, and then its whole frame on another thread. It now comes back for the page after a millisecond.
In one pair of small runs, side by side, that took the time from 1,032 us to 917, and the bytes read from 42 KB to 32.
To wait for the page in place would save the further runs. It was not built, since a database's lock would be held meanwhile.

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
