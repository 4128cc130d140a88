# A quiet node gets its idle databases ready

Kind: decision. Area: storage. Status: current.

## The problem

Only open databases were fetched ahead. So however long a node had been quiet, an idle merchant's first answer took about eight round trips in a row, by our reading of the code:
a listing and a read of its directory, the claim beside the manifest, an index's interior page and its leaf, the table's interior page and the row, and the confirmation or the commit.

## What we do

- **Once a dead node's log has been collected, each owner claims the rest of its groups.** The walk that did so takes six hours with the default retention. This costs 256 listings for each owner and failure.
- **It fetches closed databases to its disk,** through the prefetcher and at its pace, when that has nothing else to do. They get only free room: pages up to 70% of the disk, and manifests and indexes up to 80%.
- **A manifest that this process has fetched in that way is opened without a request.** So is that of a database for which the node stands by.

All of it waits until the owners have not changed for 30 s, and no transactions are waiting for the bucket's pages.

## Options

| Option | Result |
|---|---|
| Open every database | The prefetcher would need nothing new. But each would take memory, and the map would count its pages and add owners |
| A record names its manifest's checksum | Not built. It needs a new format for directories and truncation points. It would gain only on an old disk in a node's first minute, since the node then checks its manifests anyway |
| **Remember which manifests we have compared with the bucket's** | Chosen. The check is for what an earlier process has left, and no record names two manifests alike |
| A spare warms itself for the groups that it would get | Not built. A handover's taker now warms itself before the move, which leaves only failures |

## What it gains

`scale waking` starts one node with an empty disk, waits, and sends each billing database one transaction. These are development builds at a load average of 50 to 170 on 32 cores, one run each. Each cell is the range over the four kinds, in ms.

| Databases | Wait | Build | Median | Slowest 1% |
|---|---|---|---|---|
| 16 of 40 MB, four starts | 100 s | e9725892 | 400 to 456 | 692 to 778 |
| | 100 s | With this | 55 to 74 | 117 to 191 |
| | 1 s | With this | 388 to 420 | **487 to 667** |
| 120 of 5 MB, three starts | 100 s | With this | 54 to 71 | 81 to 118 |
| | 1 s | With this | 283 to 404 | 394 to **585** |

With 16 samples of a kind, the slowest 1% is the slowest. A quiet node meets the goal of 250 ms. **The goal of 450 ms at once after a start is missed,** and nothing here aims at it.

## Where it meets the rest

It stores and sends nothing new, and its claims are those of the slow walk. SQL cannot tell.

| Feature | How | Test |
|---|---|---|
| Failover and handovers | A database is opened from its record, whose snapshot may be a later one | `what_was_fetched_for_an_idle_database_hides_no_later_write`, and `storm_with_indexes_on_disk` |
| Limits on memory | The indexes of 64 databases at a time, and then only a name and a checksum for each | `an_idle_shard_gets_free_room_on_the_disk_and_then_opens_without_a_request` |
| Damage | A snapshot that cannot be read is passed over, and left for a client to find | The same |
| Expiry and erasure | Nothing is pinned. As before, a disk may hold erased pages until it is emptied | |
| An idle node's bill | No snapshot is fetched twice | |

`a_quiet_node_has_its_idle_databases_ready` shows that no first answer waits for a directory, a manifest or a page.

## What is left

- **A first answer at once after a start needs two round trips fewer.** All interior pages in one object, read beside the manifest, would give those. The record would have to name it.
  Fetching them beside the first miss saves only one, for up to a hundred GETs. A larger warm set lengthens every mass restart.
- A database that has had its turn is not fetched again if the disk lets it go.
- Billing at eight times memory still takes over three times the processor time that it does in memory, and a scan of a heap in the order of its key is still slow.
