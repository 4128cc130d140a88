# A group's snapshots share a pack, until the horizon has passed it

Kind: decision. Area: storage. Status: current.

## The problem

A snapshot took two or three PUTs, and each busy database has one every 100 s or so. That is $20 an hour for 40,000 databases, and $540 for a million.

## The options

| | Why, or why not |
|---|---|
| Shared objects for good, with live counts and compaction by group | A second collector beside each shard's own. One pin or one idle database would keep its neighbours' deleted rows, so every erasure would rewrite the neighbours. Not built |
| Pack by node | One PUT for more snapshots, but after a handover a pack would have many owners. Not built |
| **A pack is only where young objects lie** | Each member keeps its own key as its name. When the horizon has passed the pack, each shard's usual rule says which members are garbage, the others get their own keys, and the pack goes |

So expiry, pins, purges and backups kept their rules, and there is one new one: a pack is deleted only once each member is garbage or has its own key. Dissolving is safe at any time, and for a shard that cannot be opened.
`models/packs.py` checks that against seven broken variants. It was written after the code, and found nothing new.

A member that outlives its pack costs a GET and a PUT after all. So only these take part: groups of three names or more, databases whose last snapshot was within ten minutes, and objects of up to 256 KiB.
Their snapshots fall due at the group's *checkpoints*, 150 s apart. One that is due earlier, for its bytes in the log, has a pack to itself.

Four things had relied on finding a manifest by its key or by a listing:

- A pin names only a manifest, so the lender first unpacks that.
- `export` listed the newest manifest, and would have written an old one. The owner now says which.
- `verify` begins a database's history at its record.
- An abandoned manifest's name is tried again with create-if-absent, which a pack cannot do. So the manifest after an abandoned one is never packed.

## Measured

In `sim/tests/packs.rs`, twenty snapshots of five databases take 4 PUTs. Each of them took at least one before. Month-end over 40,000 databases **was not run** with packs.
On paper, with Zipf traffic, its snapshots fall from about 570 PUTs a second to 200.

## What it costs

A lost or damaged pack harms every database with a member in it, as a segment does. Storing it twice would double the bytes. A pack whose table is damaged is [dissolved without it](bug-a-damaged-pack-was-never-deleted.md).

## What went wrong

- At first a handover's last snapshots were not packed. `a_node_joins_while_snapshots_are_late` failed in 3 seeds of 25. I take it that the trial snapshots went promptly in a pack, and the last ones then stopped the databases for 3 s.
  They now take the same way. The simulator's faults on manifests also hit packs, or that story would have missed its aim.
- Groups of two were to have packs as well. Most stories have two databases in one group, and their traps on manifests would have caught nothing.
