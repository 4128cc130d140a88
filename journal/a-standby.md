# A standby gets windows of deltas, and its own nodes apply them

Kind: decision. Area: operations. Status: current.

## The problem

With `backup` in a loop, a drill lost 2,184 acknowledged payments at 400 tx/s, since a run takes about nine requests for each database that has changed.

## What is shipped, and who applies it

| Option | Why not |
|---|---|
| Copy the objects | About 420 MB/s at month-end, against 20 for deltas (both estimated), and a listing of a live bucket is of no one moment |
| The change feed | It lacks definitions, sequences and roles, and capturing rows costs the primary |
| Deltas, folded into the backup by `ship` or `promote` | One process would fetch and upload what 200 owners do. A promotion would fold 40,000 databases, and there would be no history |
| **Deltas, appended by the standby's owners** | Chosen. Logs, takeovers, snapshots, history and expiry are those of any cluster |

None of the others was built. The feed's gathering is now generic over what is taken from a change, so both share its rules and its mistakes.

The design had each owner read sixteen objects for itself. Instead the first node in line reads a window and calls the owners. Then nobody has to collect each group's progress, and a takeover is only a retry.
The shipper likewise asks one node of the primary, which knows the routes and who has failed. Both put all the deltas through one node, but for a shipper that is [catching up](drilling-a-standby.md). That suits month-end, and would have to be split by ranges of groups for a million tx/s.

## Which groups exist

A window must cover every group, and a group that does not exist has no owner to say so.

| Option | Cost |
|---|---|
| List them for each window | 256 LISTs each time, which is over $100 a day |
| Found all 4,096 | A small cluster would take over 4,096 leases at each failure |
| The feed's roll | It makes every node capture rows, and ends with the last slot |
| **A second roll in the retention record, kept for ever** | Two records for each new group, and no request otherwise |

It follows the record's other fields, and only once a shipper has asked, so a cluster without a standby stores the same bytes as before.

## Numbers that are freed

Applied windows are deleted, so a sleeper can create one again. The design said to list after each create. `models/standby.py` shows that a shipper need not: the window at the mark stays, so a false chain never joins the true one.
It would never learn that it is on one, though, so it now [lists every 2 s](bug-only-ship-fenced-the-old-primary.md). A promotion must list, and a follower must read the mark again after the window. We had missed the second, until we asked what a follower would do with a false *final* window.

## Copies

A copy's entry names a snapshot in the primary's bucket. To repeat the copy in the standby, that snapshot's moment must be in the standby's history, which it often is not, and the template's changes must be applied first.
So a copy is shipped as its pages, in pieces that share its stamp and each make the file longer. The file's length says which comes next. A copy therefore takes its full size there, and a slow one [follows its window](bug-one-damaged-database-stopped-the-standby.md).

## What went wrong

- **A node cancels the calls of a caller that is silent for 2.5 s, and tools never pinged.** In 7 of 120 storms a window took longer than that for ever. `backup` had the same fault. Tools now ping, and the answers tell them of a paused node. That replaced a hedge to a second node.
- A killed shipper's window landed 7 s after the promotion had tidied up, and stayed. Tidying at each node's start was not enough, so it is part of the walk that looks for other late writes.
- A node that had not yet heard of the promotion refused a backup for good. It now says to try again.
- In the simulator every process had the same secret, so a node of a copied bucket passed for its source's. That was the simulator's fault.

## Figures

Real processes of a development build, on a machine with a load of 70 to 85 on 32 cores, so the times are rough. Month-end at 2,000 tx/s on 2,000 merchants and three nodes. The standby had two nodes, and a bucket of 90 to 150 ms. One run.

| | |
|---|---|
| Shipped lag, in 23 readings of `status` | 0.6 to 1.2 s |
| Applied lag, with the half second that `status` takes | 1.9 to 3.0 s |
| The primary's nodes, in hundredths of a core, in spans of 20 s | 114 and 109 with `ship`, 105 and 112 without |
| `ship`, and the standby's nodes | 1, and 12 to 14 |
| After 44 s without a shipper | Shipped 7 s after its start, and applied after 11 |
| From `promote --force` to its end, and to a first write | 6.5 and 7.3 s |

[Later drills](drilling-a-standby.md) were at higher rates.

## How it meets the rest

| | |
|---|---|
| Rights, row security, stored code, partitions | They lie in pages, and every page is compared. Clients of a standby have those of the moment that they read |
| Savepoints, cursors and locks | Only what has settled is shipped |
| The past and expiry | History begins at the seed. The retention comes with each window |
| Erasure | Drops expire. A standby may clear no page, so it purges only a database in which the primary has left none to clear. The manual says to seed again |
| Copies and backups | See above. A standby is refused as a source, since its present may hold half a payment |
| The feed | Rows go with their deltas. A forced promotion [loses every slot](bug-slots-went-on-after-a-forced-promotion.md), and a fenced one the fleet's |
| Memory | An owner's part of a window is bounded, and applying waits for room as writers do. A staged change is held whole, as in a takeover |
| Failover | Both clusters have storms at once |
| A rolling upgrade | `ship` refuses a source before format 14 |

[Fencing the primary](fencing-a-primary.md) and [reading at a standby](reading-at-a-standby.md) came later.
