# What changed when the nodes left one machine

All figures are measured. [docs/fleet.md](../docs/fleet.md) has the machines, the commands and the latest runs.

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

**This is not fixed.** We repeated the faults at `a4399f5`, eight nodes to a machine. Seconds after eight nodes had rejoined and been handed their databases,
writes and payments began to be refused by the thousand, and that went on for over half a minute. No recorded database stalled, few verdicts were forced, and reads
suffered least. So it was particular databases, and not a node. 21,710 transactions were given up. We did not run it again.

We then offered 207 nodes more and more load, and sent an UPDATE to the three busiest databases every four seconds. From 90,000 tx/s those were
at times refused for a full queue on the lock, a lock not had in time, or an abort that they depended on. An older build's run at 150,000 had refusals as slow.

Our explanation, from the code and **not confirmed**: heat goes in powers of four, so the five or so busiest databases share a class, and are locked by name.
A payment between two of them may then hold the busiest across network round trips. That is rare enough while a round trip takes 2 ms. On a host that withholds
half its time it is not, and payments that are refused come back, so the jam feeds itself. Heat also starts from nothing at a new owner. The rule that lets a
[warmed part wait for pages](cold-parts.md) holds locks for longer just then, and is not ruled out as a cause.

We would try finer classes of heat first, and then sending the heat along with a handover.

## Left as found

- A split costs 13 s before anyone gives up, and after a full restart databases were claimed at 4,000 a second at best.
  [A later entry](many-takeovers-at-once.md) takes both up.
- The default pool, of 0.15 s of the rate, is nearly full at these latencies, so one stall of a bucket server
  became seconds of queue. Later runs used 0.3 s or more.
