# A standby's promotion retires its primary, and a drill's never can

Kind: decision. Area: operations. Status: current.

After `promote --force` the old primary took writes again when it came back, and a planned move lost nothing only if the operator stopped every client first.

## The fence

It is the upgrade's bar again. The tool stores one under `nodes/`, lists the heartbeats, and recovers every log. That takes only the bucket, so it works before any node is back.
A second mark says that the sealing has ended. Without it, a shipper that a supervisor keeps restarting would seal the retired nodes each time.

Retired nodes run on, since only they can give the last window. `SELECT now()`'s own rule makes that window end above every sealed log's clock.
They refuse reads of the present as well as writes, at the owner, because a gateway may not have seen the bar.

`promote --fence` first ships up to the present, and waits until that is applied. A standby that is far behind, damaged or without nodes therefore fails while the primary still serves.

## Whom a promotion fences

| Option | Verdict |
|---|---|
| A flag of `promote`, such as `--drill` | Whoever rehearses the real command stops production |
| A drill is shipped from the standby, as the design had it | It does not stop anyone from rehearsing on a second standby of the primary, which looks like a real failover |
| **It is settled at the seed, and both buckets say so** | Chosen. The primary notes each real standby, so a second is refused until its kind is given |

So `ship` now writes to the source's bucket, once, which also shows at the set-up that it could fence. The design's *generation* is not needed, since no bucket is ever a primary twice.

## What went wrong

- A retired cluster let in a session that named a moment, and refused its owners' present. But once any role exists, such a session looks up the owners of views in the present, so it could read nothing. 21 of 80 storms showed that, and the test on real processes did not, since it had no role. Those sessions are now served as a standby's are, as of the cluster's end.
- That in turn let such a session clear its moment, and read stale rows as the present. A black-box check found it, and its statements now get 57P03.
- The old page said to raise the old primary's retention before it passed. A retired cluster takes no such change, so its retention counts back from the promotion instead.

## Figures

Real processes of a development build, on 32 cores with a load of 65 to 135. Month-end at 1,000 tx/s on 1,000 merchants and three nodes. The standby had two nodes, and a bucket of 90 to 150 ms. One run.

| | |
|---|---|
| Shipped lag, in 28 readings of `status` | Median 0.8 s, worst 1.1 s. Applied: 2.1 and 3.3 s |
| p99 of payments, in alternate spans of 20 s | 242, 235, 251 and 245 ms with `ship`, and 238, 244 and 236 without |
| The primary's nodes, in hundredths of a core, in the same spans | 58, 44, 42 and 58 with, and 54, 29 and 55 without. That is too uneven to show 5% |
| After ten minutes without a shipper, under the same load | Shipped in 43 s and applied in 48, which is 13 times real time |
| `promote --fence`, under that load | 17.4 s, of which the primary served for the first 7 |

In the simulator, with three databases and the same distance, it took 10.1 to 10.9 s on three seeds, and no cluster took writes for 7.1 to 8.6 s.

## How it meets the rest

| | |
|---|---|
| Open transactions, cursors and locks | Their sessions end with 57P01. A commit in flight is in a sealed log and shipped, or is refused |
| Leased reads | Recovery waits them out |
| Rights, stored code, partitions, copies, slots | They lie in pages, and every page is compared |
| Expiry and erasure | Nothing of the last retention expires at a retired cluster, so the manual says to delete it |
| Backups | A promoted backup replaces nobody. A retired cluster can still be backed up |
| Failover | Both clusters have storms, while the command is killed and shippers race it. The clients' history is then judged against the standby's objects. `chaos --standby` does the same, with a node asleep through the fence |
| A rolling upgrade | `ship` refuses a source before format 14, so every node heeds the bar |

## What is left

- The way back copies every database. After a fenced promotion both sides are equal, so the old bucket could follow as it is. That needs windows and a gap for each generation.
- [The drills](drilling-a-standby.md#what-is-left) have the rest.
- Between a forced promotion and the fence, both clusters can take writes. [That is now as short as it can be](bug-only-ship-fenced-the-old-primary.md).
