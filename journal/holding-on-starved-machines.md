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
4. Does it hold over 1 TB through every fault, with a machine for each node, so that packets are not the limit? That is also the layout that 4 TB needs.

All used `fleet` and `--profile quick`, at 60,000 tx/s. The first three had four nodes on each machine of 4 cores. *Starved* means that a script stopped and continued the nodes of two machines, as `--starved` does.
Each row is one run, each set had other machines, and every answer was right. So only rows of one set compare.

| Set | Data | Build | Starved | Calm: payments' p99 (ms) | A restart of all: caught up | Longest wait (s) | Given up |
|---|---|---|---|---|---|---|---|
| 1 | 10 GB | As it was | Yes | 1,099 | Not in 25 s | 35 | 73,666 |
| 1 | | Patience and the firebreak | Yes | 800 | Not in 35 | 34 | 61,535 |
| 1 | | The same | No | 284 | 2 s behind after 38 | 31 | 5 |
| 2 | 1 TB | The same | No | 388 | 4 s behind after 50 | 33 | 75 |
| 3 | 10 GB | And fewer messages | No | 296 | 32, with a relapse at 41 | 29 | 0 |
| 3 | | The same | Yes | 707 | 27 | 28 | 0 |

In the second and third sets we looked at every second or third second of an unstarved restart. Of those 39 seconds, one had aborts, and only 15. Between them, the fencing of one node caused a short wave. Twenty of the starved cluster's nodes were then killed: no database was out for over 4.9 s.
We did not separate patience from the firebreak on real nodes.
The fourth run failed for [another reason](bug-the-busiest-databases-owner-is-replaced-for-being-busy.md). The four took 425 core-hours, of which about 130 were spent after their runs had ended.

**Processor time.** On one machine of the first set, the nodes took 58% of the busy time, which is about 900 µs a transaction, with a flat profile. Tunnels took most of the rest. In the third set, the cluster used 142 cores
at 60,000 tx/s and 99 at 20,000, against 145 and 112 on earlier machines. So little was gained there. A transaction cost 2.8 messages between nodes at either rate, and each message a TCP acknowledgment, since a link carries only two a second.
An idle node sent about 50 a second. What does not follow the load is therefore not gossip. We suspect the cost of waking a thread for each packet.

## What we got wrong

- **We saved on the bucket's servers.** A restart asks for 70,000 GETs a second. One server that fell behind stayed behind, with 5,000 connections, and its nodes' logs lagged by 5 to 7 s. Those nodes kept their databases.
- **We took a storm of testimony for the work of starved machines.** Each node sent 750 notices a second, and 100 cores were busy with hardly any load. In fact three servers of the bucket were down, so that every node complained.
  That run began the moment that the last had ended, and probably found their ports taken. `fleet` now waits for its servers to end. The run is not in the table, and did not reach its audit.
- **A story of aborts that keep coming** missed its race in 8 of 66 seeds, so we left it out. Only a unit test covers asking for a new term.
