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

Packing a group's snapshots into shared objects is not built. It would save requests where many small databases of a group change together, and none of the bytes above.

## Warm successors

The owner of a database of over 64 MiB and 5 tx/s tells the next node in line of each snapshot, and that node's prefetcher fetches the objects. It does not choose hot pages: a database that does not fit is not followed.

| `scale successor` | Cold successor: p99 from 5 s after the kill | Warm | GETs of pages, cold and warm |
|---|---|---|---|
| `--large 1GB --rate 500`, for 15 s | 123 ms | 120 ms | 6,017 and 1,859 |
| `--large 3GB --rate 2000 --bandwidth 80MB`, for 30 s | 61,899 ms | 1,189 ms | 142,917 and 3,162 |

Each pair ran once, side by side. On a wide link a cold node fetches a gigabyte within the five seconds, so there is little to gain. On the narrow one, the warm successor still missed 250 ms.
The third node had at once begun to fetch 2 GB as the next in line. An owner now waits 30 s before it tells anyone. That was no cure: over 120 s, at a load average of 50 to 90, the p99 was 2,275 ms. The cause is not known.
