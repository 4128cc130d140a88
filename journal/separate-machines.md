# What changed when the nodes left one machine

Kind: decision. Area: speed. Status: current.

All figures are measured. [runs-on-separate-machines.md](runs-on-separate-machines.md) has the machines, the commands and the latest runs.

## Measuring needed three things

**A bucket on several machines.** 200 nodes send about 11,000 PUTs a second. We considered redirects, which double the
requests, and a proxy beside each node, which takes its CPU, and built neither. Instead the client picks a server by a key's
first segment (`bucket::Striped`), as S3 does behind its name. A key still has one server, so create-if-absent has one referee.

**Reports that add up.** Each generator's JSON carries its histograms, and `bench --merge` adds them. In one run the four
generators' payment p99s were 639, 813, 888 and 1,307 ms. Their mean is 912 ms, and the true figure 1,225 ms.

**A recorder that starts nothing.** `chaos --addresses` runs the checked workload beside the month-end load. Probing 800
databases through each of 200 nodes would take 160,000 connections, so each database is probed through four, chosen at random.

## The bill at 300 transactions a node

A large cluster is a lightly loaded one. The pacer let a thin batch wait 2.5 windows, which is 40 log writes a second and
about half as many records. One machine shows the trade (`bench --nodes 8 --merchants 1600 --rate 2400 --duration 50s`, with
`--node-flags "--batch-window 14ms"` for the second row):

| Longest gap | Where | PUTs per 1,000 | Payment p99 |
|---|---|---:|---:|
| 25 ms | 8 nodes, one machine | 209 | 183 ms |
| 35 ms | 8 nodes, one machine | 172 | 195 ms |
| 35 ms | 200 nodes, 30 s, before snapshots fall due | 169 | 251 ms |
| 30 ms | 200 nodes, 170 s | 188 | 256 ms |
| 30 ms | 200 nodes, 60 s, the bucket on the steadiest machines | 186 | 244 ms |

We kept 30 ms, which leaves a margin under 200 PUTs. We expected it to take 5 ms off the p99 as well, and that did not show:
from second to second the p99 moves between 217 and 470 ms, on hosts that withhold processor time.

## A node that only refuses must hang up

The first run of the faults **broke promise 5**. The network was split for 35 s into halves of 100 nodes. The losing half
gave up its databases, and the other had claimed nearly all within 24 s. Yet seven of the 800 recorded databases
committed nothing for 31 to 36 s.

We first looked for slow takeovers, and the logs showed none. The history of one of those databases showed refusals that took
under 50 ms, on all four of its probes, until the split healed. A node that was cut off stayed up and answered 40001 to everything,
and no pool drops a connection that answers. For one database in 16, chance puts all four connections on the losing side.
`chaos` had never seen it, because it probes through every node. `/ready` did say 503, but that does not move an open connection.

Now a node that gives up for being cut off closes its sessions with 57P01, and refuses logins with 57P03 until it reaches its
peers again. With the same seed, load and schedule, the longest outage fell from 36.1 to 17.7 s, and the month-end transactions that
were given up from 320,272 to 1,533. The price is that a false alarm costs clients their connections, and that SQL cannot be used
to look at such a node.

## The busiest databases jam

[A later entry](waves-of-aborts.md) has the cause and the cure. We repeated the faults at `a4399f5`, eight nodes to a machine. Seconds after eight nodes had rejoined and been handed their databases,
writes and payments began to be refused by the thousand, and that went on for over half a minute. No recorded database stalled, few verdicts were forced, and reads
suffered least. So it was particular databases, and not a node. 21,710 transactions were given up. We did not run it again.

We then offered 207 nodes more and more load, and sent an UPDATE to the three busiest databases every four seconds. From 90,000 tx/s those were
at times refused for a full queue on the lock, a lock not had in time, or an abort that they depended on. An older build's run at 150,000 had refusals as slow.

Our first explanation, from the code, was the order of locks. Heat goes in powers of four and starts from nothing at a new owner, so the busiest lock is
sometimes held across round trips. That happens, but it is not what keeps a jam going, and neither cure that we proposed for it ended one.

### It is a wave of aborts that does not die out

An abort rewinds its databases, which aborts every later prepare on them, which rewinds their other databases. We had assumed that the news outruns new work.
But while it travels, new payments lock a doomed quiet database, and then prepare on a busy one. Each of those rewinds the busy one again. Those that
were aborted come back within milliseconds, to the same databases, which is the fuel. That path is our reading of the code and of these counts.

We added counters to `e4f2a35`, for each lock's holders and each abort's cause, and ran 198 nodes, eleven to an 8-core machine, with three bucket servers and three
generators. The commands are those of [runs-on-separate-machines.md](runs-on-separate-machines.md#running-it-yourself), with `--threads 2` for the nodes, and `--duration 50s --patience 10s`.
Twice in each run, eight nodes were killed and started again. These are all the runs, in order. They are for diagnosis, and the miss stands.

| Offered | Build | Committed | Worst p99 (ms) | Given up | Jam |
|---:|---|---:|---:|---:|---|
| 90,000 | Counters | 65,423 | 12,026 | 887,925 | From the start of the load, to the end |
| 60,000 | Counters | 54,601 | 10,338 | 54,634 | From 4 s **before** the first kill, to the end |
| 60,000 | As released | 60,012 | 583 | 0 | None |
| 60,000 | With the rule below | 60,003 | 1,048 | 0 | None. One wave lasted about 3 s |
| 90,000 | With the rule below | 90,064 | 601 | 0 | None. Three waves, of up to 4 s |
| 90,000 | The same binary, with the rule off | 65,837 | 12,018 | 583,051 | From the first kill, to the end |

In the jams, about nine in ten prepares on the busiest database were aborted. In the last run, some 5,900 payments a second were aborted for building on another
abort, and about 30 for a late vote or a lock that had lapsed. The second run needed neither a fault nor a handover. It began with a few overdue records and lapsed
locks, which we put down to a host that stalled. We did not have these counters in the run that missed the promise, so that it was the same jam is an inference.

**The rule that we tried:** for 300 ms after a database was last rewound, it grants no payment its *first* lock, and checks again once the lock is had.
Writes to it alone go on, and so do payments that lock it last. It is in `27f76e1`, and **not in the product**. It had one run at each rate,
and no fault tests. A database that is rewound more often than that would starve the payments that lock it first, and the 300 ms should follow the round trip.

### What it is not

The simulator shows the same jam, with work that costs no time. We used a scratch program, not kept: 40 nodes, sent the writes and payments that touch the 40 busiest
databases at 120,000 tx/s, and then the busiest's owner killed. Each cell is one seed, watched for 9 to 11 simulated seconds. With no change, every abort
after the first second came of another abort.

| Change | 10 ms round trips | 20 ms |
|---|---|---|
| None | Jams | Jams |
| Heat survives a change of owner | Jams | Jams |
| Heat goes in powers of two | Jams | |
| One queue for the lock, with no urgent waiters | Jams, and was draining after 9 s | |
| A payment that was rewound waits about 300 ms to retry | Clears in 4 s | Jams |
| The rule, for 100 ms and without the second check | Clears in 4 s | Jams |
| The rule | Clears in 4 s | Clears in 8 s |

At 60,000 tx/s, 40 simulated nodes got over a kill at up to 20 ms, and 200 at 20 ms did not.

- **Not processor time.** The simulator has no such limit. In the last run, the busiest's owner used about one core or less, of the two that its threads could. In the first two,
  retries took it to 1.8, from 0.6 before the second's jam.
- **Not the lock.** For most of the first run the busiest was held for no round trip and had a short queue or none, and its prepares were aborted all the same. In the
  last it was held across round trips more than half the time, and urgent waiters starved plain writes. That makes a jam worse, and explains the refusals for a busy lock.
- **Probably not [waiting for pages](cold-parts.md).** No busy database missed a page under its lock in the first four seconds of the second run's jam. We did not try without that rule.

## Left as found

- A split costs 13 s before anyone gives up, and after a full restart databases were claimed at 4,000 a second at best.
  [A later entry](many-takeovers-at-once.md) takes both up.
- The default pool, of 0.15 s of the rate, is nearly full at these latencies, so one stall of a bucket server
  became seconds of queue. Later runs used 0.3 s or more.
