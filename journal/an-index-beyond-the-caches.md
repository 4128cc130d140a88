# A concurrent index catches up though it has left the caches

Kind: decision. Area: sql. Status: current.

## The problem

Beside [an index](sorting-an-index-on-a-snapshot.md), writers' p99 was 250 to 714 ms, and nothing had run at 20 GB.

## What was built

- **A slice that holds the lock runs at its writers' priority.** It had a tenth of that.
- **It takes the very notes that it rehearsed.** It used to take those that had come meanwhile too, and so fetched their leaves under the lock.
- **Their leaves are fetched together,** once one has been missed. One at a time is 20 a second, and the writers change a thousand.
- A slice has a third as many notes, since writers wait for its upload.

They were not measured apart.

## Figures

`scale large` with the `quick` profile, one run of each. The nodes, the bucket and the load shared three cores at a raised priority, on a machine under a load of 60 to 150.

| | 1 GB at 1,600 tx/s; 256 MiB, and a disk cache that holds it | 20 GB at **400** tx/s; 1 GiB, and a disk cache of 3 GB |
|---|---|---|
| Nothing: p99, longest wait | 112 ms, 0.14 s | 1,302 ms, 2.2 s, in the first 15 s from cold |
| An index | 25 s: 234 ms, 0.36 s | 794 s: **337 ms,** 0.63 s |
| A unique index that every write changes | 53 s: **313 ms,** 0.77 s | 897 s: **332 ms, 1.06 s** |
| VALIDATE | 10 s: **284 ms,** 0.43 s | We stopped it after five minutes, for lack of time |
| Most resident | 320 MiB | 749 MiB |

At 20 GB the bucket and the caches were files in memory, and a scan read 90 MB/s. Both runs were stopped before the cursor had ended, and so had no takeover.

## What failed

The first run at 20 GB offered 1,600 tx/s at the usual priority, with a disk cache of 2 GB. The owner got 1.2 cores. Its p99 was 4.3 s with no index at all, and during the first index the load gave up.
1 GB behind a cache of 300 MB did little better on three cores: 2.3 s. We infer that fetching a page or two for each transaction needs more processors than that.

## What is left

- **The goal has not been shown:** 20 GB at 1,600 tx/s with a p99 under 250 ms. It needs a quiet machine, and probably a disk cache that holds the database.
- VALIDATE takes no lock, so its 284 ms must come from processors, or from lookups that queue behind the scan's reads. We did not find which.
- The simulator's threads never wait for a page. `a_concurrent_index_that_outgrows_the_caches_catches_up_with_its_writers` is for that path. It took 77 s, so CI does not run it.
