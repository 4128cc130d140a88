# One judge of a node's health

Kind: decision. Area: failover. Status: current.

**The problem.** A paused or vanished node's databases were out for 15 s, a node that ran a tenth of the time was never replaced, and one restart of 200 nodes deposed 20 healthy sequencers.
Rules in `absence`, `freezes`, `isolation`, `pauses`, `watchdog` and `sequencing` each judged a node on timers of their own, and any one node could seal the term on its own wait.

**The design.** Each node has five observers, its successors in the order of incarnations. Measuring (`observer.rs`, `watchdog.rs`) is apart from deciding (`judge.rs`, a pure function with a table of cases)
and from acting (`court.rs`, `probation.rs`). Findings go to every peer, but only while there are any, so each node reaches the same verdict without a further round.

| Choice | The other way | Why |
|---|---|---|
| A node says itself that it limps, from how late its timers fire | Observers time its answers | Paused 180 ms in every 200, it answers in 80 ms on average, like a healthy node on a distant link |
| A late answer is measured in the observer's round trips to the bucket | Compare the peer's clock with ours and the bucket's | It tells a frozen peer from our own racing clock with no clock at all, and `freezes.rs` went |
| A pair waits 14 s for a silent peer | Heartbeats every 400 ms while a peer is silent | Some buckets allow one write a second to a key. Not built |
| A replaced node is told so | It finds out from the bucket | One that is cut from the bucket never would, and would refuse its clients for ever. It now turns them away |

**What went wrong on the way,** in 30 seeds of each story.

| First attempt | Result | Cure |
|---|---|---|
| Ping every subject each 100 ms, and look each 50 | Sparse simulations took three to six times as long | Ping each 400 ms, but the sequencer each 100, and all once one is overdue |
| A node on probation waits until no observer finds it lagging | 29 seeds stayed cordoned: an idle node's estimate of the round trip takes minutes to fall | Probation goes by its own trials |
| One node that reaches no bucket is replaced quickly, unless others complain too | 2 seeds replaced one of three slow nodes, since the other two were idle and did not know | Whoever hears that complaint tries a write of its own |
| An observer's wins add up across short gaps | 1 seed replaced a node in a spell of 600 ms | The complaint itself must have lasted |
| Any observer may find the sequencer lagging | 4 of 60 seeds sealed a term while the bucket took 1.5 s for all, and a payment waited 20 s | An observer first shows that a write of its own is prompt. Between two nodes that both complain, only 8 s of lag counts |
| A node with no term yet passes over a first in line that is silent for 500 ms | 4 seeds got a second sequencer | It waits for the judge too |
| Only the time that an observer waits counts towards its 14 s | 1 seed kept a node that froze for one second in two, and a payment waited 30 s | The whole episode counts, up to three times the wait |
| Observers try a request only once the brake is off | 1 of 20 seeds kept a node that stayed sick after an outage for 20 s | They begin 4 s after the others' last complaint |
| Only observers who reach most nodes may depose a sequencer | With two of four vanished, its payments stayed in doubt for 14 s, and 1 of 150 seeds missed a limit | Two who hear each other may, after 1.5 s |
| A node gives way the moment that its lease seems to have lapsed while most peers are silent | In 1 of 12,600 storms, a jump of its clock made the survivor of a pair turn its clients away | Not in the second after a pause or a jump |
| A lone observer replaces a node after 14 s by its own clock | In 1 of 600 storms, a node that was cut off while its clock raced replaced all three peers | [Cured later](the-judges-loose-ends.md). We had it hold back while the bucket dates its heartbeats too close together. But a bucket whose clock stands looks the same, and two vanished nodes then kept their databases for over 30 s, so that was taken out |
| A node counts as cut off if its peers were silent for 1.5 s when it was fenced | In 1 of 60 seeds they had begun to wait first, so it came back uncordoned, and its databases were out for 3.2 s | Half of that |
| Only a ping of over 400 ms is late | In 1 of 6,400 storms of short terms, a node 380 ms away kept its databases, and a payment waited 20 s for their locks | After a ping that was nearly late, half as long counts |
| Probation after limping is as short as after a pause | 13 seeds came back while still limping | 8 s, and half the lateness |

**Real processes.** `bench --nodes 8 --merchants 2000 --rate 3000 --connections 600 --warm-up 4s --duration 42s --fault pause@8s+20s`, with nodes of two threads.
Dev builds of 18e2d771 and 83518944 ran alternately, three times each, on 32 cores with a load average near 80. Every answer was right, and only the paused node was replaced.

| | 83518944 | With the judge |
|---|---|---|
| Longest wait of a transaction on the paused node's databases | 18.0, 16.3, 15.5 s | 5.1, 5.2, 5.1 s |
| Longest wait of any other | 5.0, 3.0, 1.9 s | 1.05, 1.06, 0.83 s |
| Refusals, and their median time | 18,009 to 39,425, in 108 to 166 ms | 1,736 to 1,986, in 32 ms |

[The backlog commits](one-judge-pause.svg) with a p99 of 2.6 to 3.0 s. A second spike comes at 5 s, which is the client's timeout. Those were sent to the paused node itself, and [they are also the table's 5.1 s](the-judges-loose-ends.md).
With five idle nodes, a login, `SELECT now()` and an advisory lock waited 2.6 to 2.8 s for a paused node, in one run.

**Healthy nodes replaced.** `sim` and `chaos` now count nodes that lose their lease though no fault named them. That was 2 in 500 seeds of `storm`, 12 in 920 of `storm_of_sick_nodes`, and 4 in 320 of `storm_of_lasting_faults`.
Three came from the racing clock above. Of two others whose cause we saw, one came in a squall of the whole bucket, and one during a stall that was aimed at another node. We have no such count for the old rules.

**What is not in the judge.** A port that refuses (`rpc/witness.rs`) needs no patience, and must work for any number of nodes at once. A log on a slow server is still fled by `shard/placement.rs`. The lease stays as the last resort.

**Not done.**

- Nothing has run on 200 nodes, at 60,000 tx/s, or in a restart of real processes at size. The brake for a restart is tested only by the table.
- Every node with a payment in doubt seals the term itself. Among 200, the observers could do that, and the rest read the final copy.
