# One active format, and a bar beside the heartbeats

Kind: decision. Area: release. Status: current.

## The problem

Each of formats 10, 11 and 12 stopped every node, and none could be rolled back. The first new node rewrote `cluster/format`, and peers refused any other peer format.
An older node that woke afterwards would read a newer object as corrupt. That is dangerous as well as misleading, since some readers go on without a damaged copy, and others replace it.

## What we chose

- **One number** covers objects, pages, catalogs and messages. A node writes and speaks the cluster's active format.
- **A heartbeat says what its node reads,** in the first byte of a body that was only padding.
- **`upgrade --finish` stores a bar under `nodes/`, and then lists.** A joining node already stores its heartbeat and then lists, so one of the two sees the other, at no extra request.
  Running nodes see the bar in their usual listing, and only then poll `cluster/format`.
- **A sound object of a newer format ends the process,** inside the decoder.

## What we did not build

| Option | Why not |
|---|---|
| A version negotiated for each connection | Messages cause messages on other links, so a new kind is safe only when every node reads it. That is what the active format says |
| A proposal that is withdrawn if an older node is found | One command's withdrawal can delete another's proposal, and a killed command leaves one behind anyway. We look before storing the bar, so it meets an older node only in a race, and that node stops |
| The active format in each `Bucket` | Frames of pages and catalogs are encoded far from any bucket. The price is that the simulator, whose nodes share a process, cannot mix builds |
| A typed error for a newer format | Over thirty callers would have to pass it on, and several discard errors on purpose |
| Counting a node that is marked gone | It acknowledges writes until its log is sealed. The model catches this |

## How it is checked

`models/upgrade.py` holds, and catches four mistakes. `operations/upgrading.rs` rolls three real nodes forward, back and forward again under a checked load, and finishes past a paused older node.

There is no format 13 yet. The tests' newer build is this one with `--rehearse-next-format`, so its objects differ only in their number and checksum.
They show that nothing is written in the new format too soon, and that the old build stops. They cannot show that a later release remembers to gate its own changes.
