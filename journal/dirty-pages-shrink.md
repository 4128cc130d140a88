# A small database's dirty pages shrink to their patches

Kind: decision. Area: storage. Status: current.

## The problem

A change of 30 bytes keeps a page of 4 KB in memory until its database's next snapshot. So a node that is short of memory makes snapshots only to free it, and each costs a manifest and a request or more.
A successor was worse off. It counted each page that it had only patched as a whole page, and then fetched them all for a snapshot that it did not need.

## What we built

- An image counts a patched page by the bytes of its patches. The page that they give is an entry of the cache, and is made again if that has gone.
- An owner has every change since its last snapshot in memory anyway, for the past. To shrink a database, it replays those as a successor would, without reading a page. It keeps a page's patches if they are under half a page, and end in the checksum of the page that it has.
- Only settled pages shrink, and never during a snapshot, so a later snapshot holds all of a page's patches or none.
- A page stays whole if the disk lacks its old content, or the snapshot would pay a GET for it. Tests have no disk, so they set `shrinks_any_page`.

Nothing is added to a commit but a sum in each node of the trie. Keeping every dirty page as patches from the start would have put a cache lookup into each read of a busy page.

## It does not pay for large databases

We expected snapshots for want of memory to end, and the cache to get the memory. The first version shrank every database, the dirtiest first. Each row is one run, with development builds on a machine with a load average of 40 to 100, and `--memory 256MiB`. So trust the counts, and not the times.

| | | µs | Fetches | Disk reads | KB uploaded | PUTs a second for snapshots |
|---|---|---|---|---|---|---|
| `scale billing --size 2GB --rates 1000` | Whole | 1,233 | 2.05 | 3.27 | 5.02 | |
| | Shrunk | 1,284 | 2.25 | 4.32 | 4.97 | |
| `scale uploads --size 500MB --merchants 40 --rate 1000` | Whole | 679 | | | 5.70 | 10.7 |
| | Shrunk | 725 | | | 5.36 | 3.4 |

The snapshot must read each shrunk page again. With all rows equally busy, few pages are written twice even in a longer wait, so it uploads as much. And the cache got nothing: the changes and the patches filled the share that the pages had left, while whole pages had also served as a cache.
So only databases that hold under 512 KiB shrink, and only once those together hold a twelfth of the memory. Larger ones get a snapshot, as before. The first version is b9a61672, and ec096806 narrows it.

## Many small databases

Here a snapshot is mostly its manifest and its requests. `scale uploads --size 60MB --merchants 1500 --rate 1000 --memories 256MiB --duration 25s`, one run each in the same conditions:

| | KB uploaded | PUTs a second for snapshots |
|---|---|---|
| Whole | 3.51 | 164 |
| The first version | 2.61 | 82 |
| **Now** | 1.89 | 11 |

The last row is of a later build, with other changes too. With it, billing has 2.06 fetches and 3.22 reads again.
The first version took a database for as small as it could be, though its last write had not settled, and then left it until it had grown by half. Such pages now count as a gain for the next round.

## Where it meets the rest

An image's content is the same, so only the accounts of memory can tell.

| Feature | How | Test |
|---|---|---|
| Writes that have not settled, and rewinds | A page that was written since stays whole | `settled_pages_shrink_to_their_patches_and_later_writes_stay`, with the mistake `shrink-a-later-write` |
| Open transactions and long reads | They keep the whole pages, and pay for them as after a snapshot | The same test |
| Snapshots and handovers | Their time and memory are still reckoned in whole pages. Each page is checked before it is uploaded | `every_image_answers_as_sqlite_does_and_recovers_to_the_same_bytes` |
| Loads and copies | A database does not shrink until a snapshot has those | The same, and the storms |
| Failover, the past, the feed, backups, erasure, upgrades | Nothing that is stored or sent has changed | Seven storms in ten shrink at every chance, as does `storm_with_a_heap` |

## Where billing's time goes

A profile of that load before shrinking, in a development build. It takes 2.4 times the processor time that it does in memory, and we aim at 2.

| | Share |
|---|---|
| Running statements, three times for each transaction, since two runs miss | 40% |
| Finding and inflating the missed pages | 13% |
| The thread that reads the disk | 9% |
| Snapshots | About 10% |
| Deltas, of which moves are a half | 4% |

A fourth of the disk thread's time was the kernel clearing a new buffer for each batch, which is now kept. The only large part that could go is the two doomed runs, and that takes suspending a run inside SQLite. Waiting for the disk in place would do it only while threads are idle, which adds no capacity.
