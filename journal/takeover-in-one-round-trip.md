# A takeover in one round trip

Kind: decision. Area: ownership. Status: replaced.

[Groups](groups.md) replaced this, and `models/groups.py` its model.

## The problem

A first read took six serial round trips: LIST, the lease, LIST of the nodes, the claim beside the manifest, a page, and the confirmation. The first from each
dead owner took nine, and a first payment thirteen, since it opened its databases one after the other. The goal was four and seven, and 128 KB.

## Options

1. **Overlap what the listing allows.** LIST, then the lease, then the claim beside the manifest, then the log's chunks. It needs no new format, but opening still
   takes three or four trips, which leaves none for a page. It remains as the fallback.
2. **Trust the dead node's index,** and send no listing. It is wrong, twice over. The owner may have published a later snapshot and confirmed the deletion of the pages
   that the index names, and a manifest can outlive its pages. And a node that took the shard, and has since handed it on, would find its own old lease and take that for a new one.
   `python3 models/takeover.py no-listing own-lease-again` prints both. Making it right would take a record in the log itself before every deletion. Not built.
3. **Let the index predict the listing.** Send the claim, the manifest's read, the chunks' reads and the real listing together, and keep the result only if the listing is
   as predicted. Recovery already knew how to check a listing that might be stale, so this adds no rule. Chosen. It saves the lease's GET, but not the LIST.

So a truncation point now lists its writer's shards, each with its epoch, its newest snapshot, and the version that this covers. The compactor had the last of those already.
It costs about ten bytes a shard every two seconds on a busy node, and stops at 10,000 shards. Log recovery also uses it to leave covered chunks out of the index.

The other trips went like this:

- A read asks for its confirmation when it takes its version, and not after it has run. The confirmation always proved ownership at that moment only.
- A node whose sealed log we have read is known to be dead, without a listing of the nodes.
- While at most eight nodes are dead, every node reads their indexes ahead. With 200 dead it would be 40,000 reads, so then an index is read when a lease first names its writer.
- A payment's databases are opened together.

## Measured

In the simulator, with every request at 80 ms, on databases of 4 MB with changes since their snapshots, after all nodes have restarted with empty caches:

```sh
cargo run -p sim -- --story first_answers_take_few_round_trips --seed 1 2>&1 | grep "first read"
```

| Seed 1 | Round trips in a row | Bytes | Aim |
|---|---:|---:|---|
| A first read of one row | 2 | 31,264 | 4, and 128 KB |
| A first payment, which opens two databases | 4 | 68,941 | 7 |

The story fails if either is over its aim. [Larger databases](first-answers-first.md) have deeper trees: their pages take up to three round trips more.

**It takes longer when the index cannot help.** That is so for a shard that was acquired or snapshotted in its owner's last two seconds, and for the first shard from a holder
whose index this node has not read, as when it died long ago. By the code that is four trips for a read that misses one page if the holder's index is in memory but does not
name the shard, and eight if the index must be found first. Each earlier owner since the last snapshot adds its lease and its index, all in parallel.

## Placing by a stable id

Homes hashed on the incarnation, so a restart dealt all shards out afresh. They now hash on a node id, which is kept in the cache folder. A node without one takes the hash of its
address, and that matters even with empty disks: it is then home to exactly its predecessor's shards, and reads one index where it would have read them all.

We considered putting the id in the incarnation's high bits, which changes no format. But that leaves 32 random bits, and safety rests on an incarnation never being reused.

## What we got wrong

- **The first sketch sent the claim early and trusted its answer.** A create that finds its own bytes reports success, and a lease holds only its holder's name.
  The story `an_index_is_older_than_its_databases_last_owner` now loses a write if the listing is dropped.
