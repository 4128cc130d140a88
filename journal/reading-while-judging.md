# Reading while the judge waits

Kind: decision. Area: failover. Status: current.

**The problem.** At 60,000 tx/s on 8 nodes, a paused sequencer's databases were out for 3.1 to 5.5 s, of 3, and the others for 1.3 to 3.8 s, of 1. The simulator said 2.7 and 0.8, because its clients had no pool.

## Where the time went

One run of 8 processes at 6,000 tx/s over 20,000 databases, from the nodes' logs and `bench --tick 250ms`. It gave 3.2 and 1.4 s, like the large runs.

| Seconds after the pause | What happened | Commits a second |
|---|---|---|
| 0 to 0.6 | Payments wait for a new term. Calls to the paused node are still sent, and each keeps a connection | 2,300 |
| to 1.53 | The judge waits, and nothing else is done | 6,600 |
| to 2.17 | One node recovers the log. Requests are no longer refused: they wait at the successors, and fill the pool | Falls to 68 |
| to 3.0 | Successors claim groups and open databases, at 6,600 GETs a second | 300 to 2,800 |
| to 5.6 | The backlog drains, as fast as the pool allows | 9,000 |

So healthy databases waited mostly for connections, and not for the sequencer. With a pool, the simulator shows the same at any rate: 2.90 and 0.96 s at 60,000 tx/s, and 2.90 and 1.07 s at 4,000.

## The changes

- **A suspect.** After a third of the judge's wait, its work is refused at once, and each refusal tells the database's heir. The heir reads the snapshot and the log, and opens the database at the verdict. The node that would recover the log reads its tail.
- **Shorter recovery.** Our own final truncation point needs one listing, not three requests. Living voters are asked what they have heard, and only the logs of the others are read.
- **No crowd.** Only a quarter of a node's sessions may wait for a failed node's databases to open, or for a peer that has been silent for 200 ms.
- **The first to seal a term tells the rest.** In seed 80 of `the_stall_is_short_whichever_node_fails`, the final copy was stored at 4.41 s, and the last node read it at 4.67. This replaces [polling for that copy](bug-a-slow-sealer-went-on-alone.md).
  A peer passes on only what it acts on itself, and `models/final_copy.py` shows that all sealers agree on that.

Longest waits in seconds, of its databases and of the others, from `sim forecast --nodes 8 --rate 4000 --merchants 3000 --connections 525 --seconds 5`. Each is one seed, and the first figure varies by 0.2 s, since clients pause for up to 0.5.

| | `--fault pause` | With `--sequencer` |
|---|---|---|
| Before | Not run | 2.90, 1.07 |
| Suspects, shorter recovery, and no crowd at the heirs. We did not time these apart | 2.73, 0.59 | 2.61, 0.82 |
| And no crowd at a silent peer, and a shared seal | 2.55 to 2.78, 0.37 to 0.40 | 2.69, 0.76 |
| The same at 60,000 tx/s | Not run | 2.68, 0.71 |

At 60,000 the others' p99 was over 250 ms for 1 s, where it had been for 4. On 200 simulated nodes at 3,000 tx/s the waits were 2.07 and 0.71 s.

**Real processes** ran alternately, as dev builds on five cores that compilers also used: `bench --nodes 5 --merchants 1500 --rate 1500 --connections 450 --fault pause@2s+6s:sequencer`. Every answer was right.

| | 988e4478 | a899a4be |
|---|---|---|
| Its databases | 3.39, 3.04, 3.07 s | **3.01,** 2.71, **3.21 s** |
| The others | 1.50, 1.31, 1.30 s | 0.75, 0.75, **1.02 s** |
| From the verdict to the final truncation point | 0.70, 0.68, 0.64 s | 0.53, 0.36, 0.44 s |

**At full size on a quiet machine,** a899a4be with `--profile quick` ran `bench --nodes 8 --rate 60000 --duration 22s --fault pause@5s+10s:sequencer` three times. Its databases waited **3.2, 3.3 and 3.0 s,** and the others 0.7 s each time.
No healthy node was replaced. Of 102,000 to 158,000 refusals, the median took **7 to 9 ms,** where we aim at 5. No logs were kept, so we do not know where the half second beyond the simulator's figure goes.

**The cost** is about twice as many refusals. A killed node's databases now get many, where nearly all requests had waited. So does a node that is cut from the bucket for over half a second.

**Two deliberate mistakes became hidden.** The shared seal hid `no-final-copy`, and the listing that we saved hid `empty-is-nothing`. Each has a new story beside its old one.

**Not tried.** A shorter wait than 1.5 s would give the margin that is still lacking, but busy hosts would then replace more healthy nodes. Once the log is recovered, a whole crowd could wait for the opening, which would save it one pause of up to 0.3 s. Heirs could read every database that the log names, and not only those that are asked for, but with a million most would not be wanted.

## A tenth of requests get 503

Refusals of over 6% set a rate limit, of which a log may take an eighth. So the logs slowed, which lowered the limit.

| Option | Payments' p99 | Refused by a bucket that is really full. The test allows 25% |
|---|---|---|
| As it was | 492 ms | Passes |
| Allow 14% | 205 ms | 69%, since refused retries were not counted |
| Allow 14% of all attempts | 294 ms, since a quiet node's sample is small | 25.3% |
| **Begin a limit only once a quarter of all attempts are refused, and then go on as before** | 212 ms | Passes |

## Smaller causes

- **A pause just after an overload** stalled bystanders for over 1 s in 10 of 100 seeds. We had blamed deadlines that the overload had lengthened. It was the judge: each sequencer that it had deposed for lagging gave a silent one half a second more. None of 200 seeds fails now.
- **A refusal after 7 s** said that a change of owner was under way. Opening a database had 4 s of its own, however long the request had queued, and we infer that this was the cause. For a whole transaction it now counts towards the one deadline. That has no test.
- **One starved machine's nodes excused each other** for 18 s, since three that limp counted as an overload. In a large cluster it now takes one node in twenty.

## Healthy nodes are still replaced

It happened in 6 of 3,000 seeds of `storm`, 9 of 1,400 of `storm_of_lasting_faults`, and none of 200 of `storm_of_sick_nodes`. We infer these causes from 14 of those logs.

| Seeds | What happened | |
|---|---|---|
| 2 | A jump of a node's clock passed for time without an answer from the bucket | It no longer counts |
| 5 | A write to one key hung for every node. Observers can try only a key beside it, which is prompt | Whoever must write that key next is replaced too. It looks the same as a key that hangs for one node, which must be replaced |
| 3 | The bucket lost a large share of everyone's requests, and one node's upload was lost for 8 s on end | Lost uploads should be repeated sooner |
| 4 | Of three nodes, the other two were at fault | A pair cannot tell whose link is slow |

## Not done

[Later work](over-in-three-seconds.md) took these up.

- A limping node fills a shared pool until it is replaced. The others waited up to 1.7 s, with a p99 over 250 ms for 9 s. On five real nodes and a busy host they waited 0.6 s in one run, and 5.5 s in another, in which it was replaced after 7.6 s.
- `node`, `protocol` and `bucket` had 115 named time constants after this work. They had 120 before it, and 109 in 83518944.
- A step of an open transaction, the census and the admission queues still have limits of their own, beside the request's deadline.
