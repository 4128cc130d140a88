# First answers first

Kind: decision. Area: storage. Status: current.

## The problem

Fifty nodes behind 200 MB/s restarted in 21 s over nearly empty databases, and in 75 s over 10 GB. A database under 2 MB was fetched whole at its first miss, any
other miss brought 32 KB and then about 3 MB more, and a manifest was 150-500 KB. So an outage lasted as long as all the data took to cross the link.

The rule now: **before a database's first answer, fetch only what that answer needs, and give every waiting database its first answer before anything is fetched ahead.**

## What a first answer fetches

| | Before | Now |
|---|---|---|
| Pages in the manifest | 256 warm and 128 changed | The schema and the roots, then right edges and upper levels up to 12 KB (more for larger files), and 16 KB of changes |
| The index | 128 sections at once | The places of all interior pages are in the manifest, up to about 1 GB. The leaf's section is fetched when it is needed |
| A miss | 32 KB, and its neighbourhood | A frame of 16 KB. While databases queue for the link, only the page's own 2 KB |
| A transaction's leaves | One after another | [In one wave](scouting.md) |

Round trips in a row and KiB, from the manifest's GET to the answer, at the median of 200 cold opens. The databases had been aged, so their pages lie scattered. These are
counts on a simulated clock, with whole frames: `cargo run --release -p pages --example cold_open -- MEGABYTES TRANSACTIONS`.

| Database, and transactions since its load | Manifest | One row | An account and, through an index, an invoice | A new invoice, with three random keys |
|---|---|---|---|---|
| 1 MB, 200 | 11 | 2 trips, 27 | 3, 59 | 2, 69 |
| 22 MB, 5,000 | 26 | 3, 54 | 5, 102 | 4, 102 |
| 100 MB, 25,000 | 36 | 4, 94 | 6, 158 | 4, 175 |
| 1 GB, 50,000 | 59 | 4, 121 | 6, 207 | 6, 242 |

**The aim was 4 trips and 128 KB at any size. It holds for one row, up to 1 GB.** A row behind an index is a second descent, and costs two trips more. Above 1 GB the interior pages' places go to
their sections too, a tree gains a level, and the manifest grows with its list of objects. Holding to the aim there would take child pointers that name places in the bucket, and so rewriting each leaf's parents with it.

The price is a second PUT for a snapshot with over 16 KB of changes, where it was 128 pages, and 19 round trips for a cold scan of 45 MB, where it was 10.

## Options that lost

- **A manifest with a tail of frames,** read by range, would have kept a snapshot to one PUT. Its reader cannot know where the root ends, and 40,000 second PUTs every 150 s are 270 a second beside the logs' 20,000. Not built.
- **Frames of 16 KB alone** were built first. The restart's load touches rows evenly, so its outage follows the bytes per miss: modelled, 22 s with 16 KB and 7 s with single pages.
- **Frames of 4 KB** would be half padding, since a page compresses to just over 2 KB. So frames stayed, as the unit of the disk, and each page got a checksum and an offset of its own.
- **Single pages always** would leave nothing for the disk, and a node that is merely busy would stay cold. So that is only for a node that has opened a database in the last two seconds, and whose reads queue. [That was too short](restarting-over-real-data.md), and is now a minute.
- **Sections of 16,384 pages** made a first read of an aged 80 MB database 170 KB. They now cover 8,192, and a large database pays for that with more, smaller PUTs.

## Fetching ahead

One task for the node fetches whole objects to the disk, for the database that has missed most. A low priority in our own scheduler is not enough, because the link is shared
with nodes that we cannot see. But their queue is ours too, so the task watches how long transactions' small reads take, as LEDBAT does, and stops when the mean passes 80 ms at 20-80 ms. Once no database
is being opened it tolerates 120 ms.

## A disk that survives

The cache always survived in principle, but it was empty until a header had been read from every slot, which is 650,000 scattered reads for 20 GB. By then the restart had fetched everything
again. A directory of 8 bytes a slot is now read in one go.

Manifests were always fetched, and for a small database that is everything. A name is no proof of content: a bucket can be wiped and filled again. So a node that has a manifest of that key and size asks for its first twelve
bytes, which hold the checksum. `cargo test -p pages old_disk` restarts a node and reads two databases whole, for 12 bytes each.
