# The change feed is read from history

Kind: decision. Area: history. Status: current.

A consumer must get every committed transaction once, whole and in order, from any node, whoever fails. A fleet has no single
log to follow.

## Where the rows are kept

A commit's changed rows are logged in front of its delta, so they are durable, recovered, kept and erased exactly as the delta is.
A window is read as `as_of` reads the past: its end is fixed at each shard, and after that nothing can join it. A transaction has
one stamp, which puts both halves of a payment in the same window. `models/feed.py` checks this.

Objects of the feed's own, written when a log is compacted, would make a long backlog of the fleet cheaper to read. They were not
built: they would be a second copy of a merchant's rows, shared with other merchants, for retention and erasure to find.

## Which groups a window must ask

| Way | Why not |
| --- | --- |
| List the groups for each window | 256 requests a window |
| Found all 4,096 groups with the first slot | A small fleet pays for a large one |
| Ask each node for its groups | Misses a group that has no holder |
| **A roll in the retention's record, which a group joins before its first write** | Chosen: one request for each new group |

## When rows are captured

A merchant's own publication is in its catalog, so it takes effect with the commit that makes it. The fleet's cannot be: that
would be a change of schema in every database. It is a switch in the same record, which each node follows, and a slot begins only
when all of them do. A transaction that ran before the switch is run again, or refused with 40001.

## Positions

An LSN is the commit's stamp with twelve bits below it, so it means the same at every node and a slot stores one number.
The difference of two LSNs is therefore a time, and says nothing about bytes.
