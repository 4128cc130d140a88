# The check of shared databases, provisional answers and the fence

Kind: check. Area: testing. Status: done.

A model that wrote none of the code ran it, on real processes and one busy machine. It recorded what clients sent and got back, and checked that against [the promises](../audit/PROMISES.md). It judged no time shorter than C7's 30 s.
It found no loss, no leak and no stale read at a primary. Its two finds are fixed.

## What was recorded, on 9ff8e8ca

| Load | Faults | Checked |
|---|---|---|
| Two runs of payments with savepoints, locks, stored code and the feed: 4,704 commits. About half of the payers and readers were provisional. There were 2,217 vouched blocks, 1,267 stored reads of two changing shared databases, 298 fleet queries and 765 moments from `now()` | 48, of which 36 could overlap: kills, pauses, cuts, old and empty disks, handovers, restarts of all nodes, and a bucket that fails or stores late | One order for all of it, each outcome against fresh nodes, the order of ids, the feed and `verify` |
| 160 sessions write one database under three roles and row security, with duplicates: 80,897 commits, of which at least 4,152 were merged | Two handovers, two kills and a pause of the owner | Each row has its own session's role, settings, id and answer |
| 1,077 payments and 1,555 reads at a primary and its standby, through `promote --fence` | Seven, drawn among the nodes of both and the shipper, and `promote` itself is killed once | Nothing is lost or halved, no read goes back, and the old primary answers nothing |
| 148 provisional conversations, of which 127 saw a write that was then lost. They end in many ways | The owner's log hangs, and it is killed | Each of the 127 was told an error of class 40 |
| 112 provisional reads behind 16 changes of rights that were then lost | The same | None showed a row |
| 216 statements wait at a paused node that has an old copy | It is replaced, and wakes | None gave a row |
| Two merchants in one group read the statistics views, and wait for one row | None | Neither saw the other's statements, nor did a later role of the same name |

Builds from branches, between 0a4cae64 and the last fixes, had 14,496 more commits under 134 faults, four more promotions, two of them by force, and 189 conversations with a shared database and an ordinary one side by side.
Those differed only in which statement got 40001, or whether one did: a reader of a copy gets it when it reads changed rows again, where an ordinary one keeps its snapshot.

**The checker can fail.** It caught all 20 forgeries of a record. On a build from before their fixes it found [a moment out of order](../docs/guarantees.md#6-a-past-moment-holds-whole-transactions-and-never-changes) twice, and [an id out of order](bug-an-id-was-out-of-order-after-a-takeover.md) once.

## Finds

| Find | Fixed in |
|---|---|
| At a fenced cluster, a session that had named a moment and then set `bucketbound.as_of = ''` read the old rows as the present (C58h) | 71f4b1ae |
| A query on a copy ignored the shared database's `statement_timeout` (C84). And `SET bucketbound.shared TO DEFAULT` gave 42602 | 6f62ac5b |

The scripts of the stale read and of the timeout pass on 9ff8e8ca. The manual now says that a database that has once passed 8 MiB cannot be shared, and that reading one's own writes at a standby takes `SELECT` on the database.

## What is left

- `pg_stat_statements` shows a join as its parts, with rows such as `-- look up` and names such as `pg_brought_1`.
- One run without failures had a 40P01 although its clients took rows in one order. Its deferred triggers lock out of that order, and two runs without them had none. It was not traced.
- Distant buckets were not tried. [A later check](the-check-of-upgrades-clocks-and-foreign-keys.md) has an upgrade from 0.2.0, wrong clocks, drills, and slots at a promoted standby.
