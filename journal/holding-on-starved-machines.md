# Payments wait longer while machines stall, and a new term ends a wave of aborts

Kind: decision. Area: committing. Status: current.

## The problem

[After a restart of 200 nodes](month-end-on-200-nodes.md), 3,000 to 9,000 payments a second were aborted because another had been, for as long as we watched.

At month-end, the payments that stand on any one grow e-fold in about 50 ms: 12,000 parts a second, times the chance of 0.0017 that two fall on the same database. So an abort after 300 ms of silence
takes hundreds with it. And the aborted ones, which are mostly between busy databases, come back at once to carry the next wave.

## What we built

1. **Patience.** A node that sees four separate answers or timers come over 100 ms late within 5 s tells everyone. For 20 s, a silent voter, coordinator or holder of a lock is then given 1 s, and a vote 1.5 s.
   Otherwise those are 0.2, 0.2, 0.5 and 0.6 s. The price is that a real failure among such machines holds bystanders up for longer.
2. **A firebreak.** No payment is built on an undecided prepare of an earlier term. Its vote had to wait for that decision anyway. A coordinator that sees three generations of aborts asks for a new term.
   It needs no new message. A payment with a part that leads is exempt, and so could carry a wave across. `models/waves.py` checks the rule.
3. **Fewer messages among more than 21 nodes.** Testimony goes to twenty neighbours, unless it is of a sequencer, a suspect or a new complaint. A lone call draws a ping after 0.6 s, where nearly every one drew one.
   All peers are pinged only if one in twenty is out of reach.

**Not built:** preparing a dependent payment again in place, so that no abort leaves its shard. Replay would already skip the first prepare. But a dependency, a ticket and a cut would each have to name
one of several prepares, and the second would bear a stamp that a reader of the past may have passed.

## In the simulator

`sim forecast --nodes 30 --merchants 2000 --rate 30000 --only-payments --seconds 12 --hop-micros 2500 --connections 5000 --starved 6`, one seed each, with switches that we did not keep.
Patience then covered only voters, and not yet coordinators or locks.

| | Followed an abort | Refused | Payments' p99 (ms) |
|---|---|---|---|
| No node starved | 0 | 0 | 211 |
| As it was | 46,249 | 2,928 | 2,001 |
| The firebreak | 14,949 | 1,439 | 1,131 |
| Patience | 12,278 | 336 | 802 |
| Both | 10,476 | 1,054 | 1,217 |

So beside patience the firebreak gains little here, and its waits cost time. We kept it because it bounds a wave that does start. The last three rows also had an early form of the fewer pings.

## On 200 nodes

These questions were written before each run.

1. Do patience and new terms end the waves on real nodes? Where does the processor time go that does not follow the load? One machine has no tunnels, and cheap wake-ups.
2. One of only 24 servers of the bucket was saturated, which hid the answer. So the second run has the 64 servers and the 1 TB of the run that failed.
3. That ended the aborts, and showed that packets are the limit. What do fewer messages gain, and what do stalled machines still do?
4. Does it hold over 4 TB, with a machine for each node? Do the data fit 224 small disks, and how long does the largest database load?
