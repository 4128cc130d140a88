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

## At 60,000 tx/s

`bench --nodes 8 --rate 60000 --warm-up 5s --duration 15s` ran without and with `--feed` in turn, on a quiet 32-core machine, with the `quick` profile. There was time for two pairs, not three.

| | Without | With |
| --- | --- | --- |
| Nodes' processor time for a transaction | 241, 241 µs | 244, 248 µs |
| Payments' p99 | 159, 157 ms | 159, 159 ms |
| PUTs for a thousand transactions | 17.0, 17.1 | 17.5, 17.5 |
| Behind: the median, and the worst | | 650 and 990 ms; 662 and 997 ms |

That is 1 to 3% more, which may flatter it. Both runs without the feed waited 6 to 7 s for their host's processors, and those with it 0.6 s.
One pair of dev builds on an overloaded machine, before the change below, took 253 and 271 µs, or 7% more. Most of that went to fresh memory and compression for the logged rows.

One change came of that profile. A published table had lost its UPDATE in place, and found its rows in one statement and changed them in another. It now keeps it, and asks for every published column.
That was not timed alone. Each transaction still logs the description of each table that it changes, which is the next thing to save.

## Two mistakes that need an idle database

A window skips a shard that has not changed. Under a workload every shard has, so two rules were never reached, and their mistakes went uncaught.

- **A shard whose lock a coordinator holds is not skipped.** `a_prepare_is_late_for_an_idle_database` holds the prepare on the wire while a third node reads a window.
- **An owner confirms its log before it says that nothing has changed.** Our first story replaced one of three nodes, and caught nothing. Peers hang up on a node that they have given up,
  so it cannot agree on a window's end. It gets that far only if all who knew have died, which is what `an_idle_zombie_is_asked_for_its_changes` arranges.

## A stalled consumer

`pg_recvlogical` wrote into a pipe that nobody read, with 1 GB of rows waiting. The node's resident memory rose from 69 to 74 MB for a merchant's slot, and from 74 to 105 MB for the fleet's, and stayed there.
Each stream was ended after 60 s. The fleet's slot then gave all its million rows, in 51 s on a dev build. How soon the fleet's feed catches up after a long absence at month-end was not measured.
