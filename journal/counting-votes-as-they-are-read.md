# A payment has no task while it waits for the bucket

Kind: decision. Area: speed. Status: current.

## The problem

A payment across two nodes had five tasks, three channels and seven timers. Most lived through one or both of its waits for the bucket, and had left the processor's cache when they were woken.
[An earlier profile](lanes.md) gave the protocol of payments 14 of the 173 µs that the mix costs. A prototype with four new frames had seemed to gain 1.13 times over the whole mix.

**This gains about 1.06 times on payments alone, and 4 ms of their p99. On the mix the gain is too small to measure.**

## What was built

| | Before | Now |
|---|---|---|
| A prepare | A task for the call | Appended as its frame is read |
| The wait to vote | That task, and a timer | One task and timer for all that share a gate of the log: `txn/voter.rs` |
| Counting votes | The coordinator's task, a channel and a timer for each vote, and one more timer | An entry in a table, changed as each vote is read: `txn/ballots.rs` |
| The wait for the decision | That task and a timer, and a task for each prepare | Callbacks, which one task runs for all that a stored list has decided |
| Late votes and decisions | Those timers | One sweep. It first looks at a ballot after 200 ms, and gives a late decision a task of its own |

Every transaction across shards goes this way, so there is no second way to fall back on, and the storms can take no other. The locks are still taken by a task, which now ends once the prepares have been sent.
No message has changed and none is sent in another order, so the models stand, and the last release's nodes need no new format.

One thing is later than it was. A proposal that is lost with its connection is sent again when the sweep first looks at it, and not as soon as there is a new connection.

## Options

| | Why not |
|---|---|
| Four new frames, with the calls kept for anything unusual | They would need their own pings, lost links and format. A call's table entry can hold a callback in place of a channel, and then has all three |
| Running a part in the task that reads its frame | A part may run for a millisecond or two. A stream of such parts would hold up the link's pings, and admission would not see the queue |
| Taking the locks without a task | That task waits for one round trip, so it is still warm. All that it does beside running the parts is 5% of a payment's time, and half of that would remain. The order of locks would exist twice |

## Measurements

`--profile quick` builds of 68c038c9 and of this change ran at the same time on a quiet 32-core EPYC, on eight cores each, and swapped cores after each run. Every answer was right.

| `bench --warm-up 3s --duration 12s --merchants 3000` | Before | After | Gain |
|---|---|---|---:|
| µs, `--nodes 4 --node-flags=--threads=1 --zipf 0.3 --mix 0/0/100 --connections 4000` | 366, 294, 320, 353, 307, 285 | 337, 285, 279, 321, 296, 290 | 1.06 |
| µs, `--nodes 2 --node-flags=--threads=2 --connections 6000` | 173, 139, 139, 160, 139, 169 | 167, 139, 138, 153, 151, 134 | 1.04 |
| µs, `--nodes 4 --node-flags=--threads=1 --rate 15000` | 193, 196, 197, 193, 194, 204 | 189, 197, 193, 189, 196, 208 | 1.00 |
| There, payments' p99 in ms | 175, 179, 176, 174, 178, 180 | 171, 173, 171, 171, 175, 178 | |
| µs, one database and no payments, as a control | 119, 120, 118, 122, 123, 132 | 112, 122, 122, 115, 120, 121 | 1.03 |

The control shows how little 1.04 means.

## The wrong guess

That the protocol was most of what a payment costs beyond two writes. Among payments alone, running the parts has a third of the time, the session an eighth, and the log and the bucket's client a sixth.
What was replaced had about a tenth. The prototype's payments also skipped the session, the encoding of their parts and the engine's checks, and its 1.13 was derived from two totals.

## What it meets

Rights, savepoints, stored code, partitions, the past, copies and the feed all act while a part runs or is appended, and neither has changed. A ballot keeps the same plan and answers in memory that its task did.
When an incarnation ends, the sweep ends every ballot: one that lacks a vote aborts, and one that has been proposed has an unknown outcome. `mistakes/ballots.toml` has the deliberate mistakes.
