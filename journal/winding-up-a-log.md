# One node winds a dead log up, and a last floor replaces the floor re-check

Kind: decision. Area: ownership. Status: current.

## The problem

A successor needs its shard's entries from a log that thousands of shards share. If each successor
read the log's tail, a restart of the whole cluster would not finish. Modelled: 200 successors, each
with shards from about 126 of 200 dead logs, and tails of about 100 objects, make 2.5 million GETs.

Sealing has a second problem. A log's writer deletes positions below its floor, so a sealer that
read an old floor can "seal" a position that was merely deleted. That seal is void.

## Options

1. **Every successor seals and reads for itself**, then reads the floor again to see whether its
   seal is void. Simple, and the request count above rules it out. Not built.
2. **One node reads the tail and serves it to the others** by peer calls. Few requests, but the
   result lives in one node's memory, and that node can die too. Not built.
3. **One node reads the tail and writes the result to the bucket.** It seals, gets a verdict for each
   prepare, rolls the tail up without the aborted ones, and creates the next floor, marked as the
   last, with an index of every roll-up. Chosen.

## Why

- Recovering a shard needs no verdicts and no raw log: only a snapshot, and ranged GETs of its chunks.
- The floor re-check comes free. Floors are numbered and create-only, and the writer competes for the
  same next number. If ours is the newest, its predecessor was the newest for as long as we worked,
  so nothing at or above it was deleted and the seal is real. If not, we start again.
- The node that the dead id hashes to does the work, and the others ask it and wait. That only saves
  requests: anyone may do it, and those who race agree.

## What we got wrong

- **The first sketch deleted every floor but the newest.** A sleeping writer could then create the
  number of a deleted last floor, believe it had replaced its roll-ups, and delete those that the
  estate still names. Found on paper. Last floors are never deleted.
- **"The newest in a listing" is not "the newest".** Between a reader's LIST and its GET, the writer
  can publish the next floor and delete this one, and a slow sealer can put a last floor with a void
  seal in the freed key. Found by rereading. A reader of a last floor now lists once more.
- **Sealing one position at a time never catches a living writer**, which takes about ten positions
  per round trip. After one miss the sealer tries the next 32 at once, and the lowest seal wins.
- **Waiting only 5 s for the executor brought option 1 back,** just when the bucket could least bear it.
  See [recovering-on-a-weak-bucket.md](recovering-on-a-weak-bucket.md).
