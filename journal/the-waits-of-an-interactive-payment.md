# An interactive payment waits four times for the bucket

Kind: decision. Area: speed. Status: current.

## The problem

`bench --interactive` at 30,000 transactions a second had a payments' p99 of 326 to 364 ms, where the goal is 280. Sixteen workers with SKIP LOCKED did 116 to 119 jobs a second, where it is 120.

| Wait | Can it go? |
|---|---|
| The first database confirms its owner | Only with leased reads |
| The second does | The same. Without a clock, an owner must hear of the transaction before it sends the write that confirms it |
| The prepares, and then the decision | No |
| The second row has just changed: its tip settled, and only then was the joint snapshot confirmed | **Yes.** It now waits only until that version is in effect, so the confirmation overlaps the decision |
| The first row has just changed: the tip waited for later payments' decisions | **Yes.** It now reads the oldest version that has the change |
| A joint snapshot failed four times on a busy shard, and committed an empty transaction | Rarer. It now tries up to 16 times within 40 ms |

A leased read still waits for the decision of a prepare that has been listed. To read the version before it would be wrong, since a sealer may have committed it.

## Shorter waits

So the usual payment keeps all four. A log now leaves 6 ms, [and not 15](hurrying-the-log-for-lock-holders.md), before a batch that a holder of row locks waits for.

| | Before | Now |
|---|---:|---:|
| Jobs a second on the simulator's clock, by the gap alone. Confirmed, leased | 126, 234 | 150, 259 |
| On three real nodes: three runs confirmed, and one leased | 76 to 87, 128 | 117 to 125, 184 |
| One contended row there, commits a second | 10.3 | 15.4 |
| Payments' p99 in ms with ten accounts a merchant, which invoices lock too. Confirmed, leased | 647, 485 | 477, 388 |
| The same with 500 accounts, as in `bench` | Not run | 284, 260 |

The real nodes were dev builds with a Python client, on a machine under a load of 55. One build ran after the other. The older gap gave 116 to 119 on another day, so only the ratio says much.
The payments are from `sim/tests/interactive.rs`, on one seed of 12 s, with all the changes together. They were not measured apart, and `bench` was not run again.

## What it costs

A node whose clients lock all the time sends up to 167 PUTs a second, where it sent 67 to 100. At $5 a million, that is up to $1.80 more an hour. Whole transactions never hurry the log.
