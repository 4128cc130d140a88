# One decision log, in place of chained records

Kind: decision. Area: committing. Status: current.

## The problem

Each coordinator used to decide its own transactions in its own *records*, and a record named the transactions that each one
followed. Finding a decision meant walking back through other nodes' records, and creating the missing ones empty. Every stall
that we met added a part: [listings](chains-of-verdicts.md), [a teller and trust](forcing-storms.md), [errands](recovering-on-a-weak-bucket.md).
The rule ended up in four places, and one paused node still stalled everyone for over a second.

The alternative is a *sequencer*: one node lists a transaction once it has every vote and all that it depends on is listed, and the
transaction commits when that list is stored. We modelled it, built it, and compared the two.

## What we changed in the sketch

The sketch had a lease on a numbered term, positions that count in order, an expiry position in each prepare, a broadcast, and
deletion below what any node could still ask about. Working it through removed most of that. These are reasoned, not measured.

| The sketch | What was built | Why |
|---|---|---|
| A lease, and one term at a time | No lease. Terms may overlap, and a vote waits for a dependency in another term | The halves of a split have nothing to fight over, and a new term costs no request |
| Objects count in order | Each object repeats the **whole** term, and counts at once | A slow PUT is overtaken by the next. As ranges of serial numbers, the whole term is about 20 bytes a coordinator and 7 an abort |
| One seal | Eight seals in a row, since the sequencer may be eight positions ahead | The price of counting out of order |
| An expiry position | The sequencer, when asked, promises never to list the transaction | Nobody else can list it, so the abort needs no write, and an idle log need not advance |
| Deleting below a mark that all nodes agree on | Delete all before the last object, which stays for ever with its seals | Agreeing on a mark needs every node, even paused ones, and a sleeper below it would have no answer |
| A broadcast | The sequencer tells the coordinator, which tells the participants | Messages grow with payments, not with nodes |

A term ends after 2,048 aborts, which keeps its objects under about 20 KB.

## The models

`models/decision_log.py` searches one term: late and repeated PUTs, one or two sealers whose listings are not atomic, and deletion.
`models/commit.py` searches transactions over such terms: chains, an audit, rewinds, takeovers, expiry, a new sequencer and a split.
All 11 cases hold, in about 450,000 states, and all 23 deliberate mistakes are caught. `./test` runs both in about 15 s, and
`models/commit.py list-expired` prints how one goes wrong. They do not cover the two layers together, timing, or more than two
cross-shard transactions at once.

## Measured, on eight real nodes

Three alternate runs of each on one 32-core machine, built without LTO. The processors waited 35 to 99 s for their host in each run.
The records are `5f3345d`. The decision log was that commit plus the new design, before the last fix below.

```sh
bucketbound bench --nodes 8 --merchants 20000 --rate 60000,120000 --duration 8s --warm-up 2s --patience 2s
bucketbound bench --nodes 8 --merchants 2000 --rate 6000 --mix 0/0/100 --fee --duration 4s --warm-up 2s --patience 2s
bucketbound bench --nodes 8 --merchants 2000 --rate 10000 --connections 16000 --fault pause@1s+3s --fault kill@7s --duration 10s --warm-up 1s
bucketbound scale restart --nodes 8 --merchants 2000 --rate 10000 --warm-up 2s
```

| | Records | Decision log |
|---|---|---|
| 60,000 tx/s: payments' p50 (ms) | 149, 153, 157 | 140, 146, 137 |
| Their p99 | 185, 189, 210 | 180, 190, 178 |
| PUTs per 1,000 | 24.4, 24.2, 23.9 | **13.8, 13.5, 13.9** |
| Node CPU (µs) | 311, 305, 301 | 297, 293, 300 |
| Committed of 120,000, which **neither holds** | 84,461, 72,600, 72,586 | 77,687, 82,933, 91,061 |
| One fee row at 6,000 a second: p99, which **neither holds** | 813, 876, 745 | 394, 427, 449 |
| A node paused: the others' longest wait (s) | 1.3, 1.2, 1.3 | **0.8, 0.8, 0.7** |
| A node killed: the same | 0.4, 0.5, 0.5 | 0.2, 0.2, 0.4 |
| All restarted: longest outage (s) | 2.1, 2.0, 2.0 | 1.7, 1.9, 1.8 |

The harmed nodes were not chosen for being the sequencer. That case is [below](#any-one-node-fails).

## Simulated

2,000 payments a second by Zipf 0.8, with no CPU cost, in the stories of `sim/src/stories/sequencers.rs`. We ran the same stories on the records,
harming the node that is first in line, and added print statements to both. A stall is the longest that a payment between two other nodes' databases
took, retries included. The records had 6 seeds, and the decision log 16, as the fixes below went in.

| | Records | Decision log |
|---|---|---|
| 10 nodes, no fault: p50 / p99 (ms), and deciding PUTs in 8 s | 150 / 190, 4,000 | 131 / 174, 795 |
| 200 nodes, one seed: the same | 140 / 183, 11,533 | 126 / 169, **800** |
| Stall: the sequencer is killed (ms) | 327-889 | 487-879 |
| It is paused for 3 s | 1,301-1,425 | 736-923 |
| It is cut from its peers for 3 s | 1,199-1,237 | 718-908 |
| It is cut from the bucket for 3 s | 1,296-1,523 | 750-948 |
| It shuts down | 192-216 | 180-245 |
| The busiest coordinator is paused | 1,361-1,462 | 745-893 |
| A split in halves, under that load: until one half serves four chosen databases (s), 6 seeds | up to 8.7 | up to 8.0 |

Part of the gain in stalls is from the last three changes below, which the records could have had too. Before any of them, the paused sequencer cost 784-1,050 ms.
In the split, some client was never served again in two seeds with records and one with the log, though the databases were. We have not found out why.

`protocol` and `node` lose about 200 lines, not the 650 that we hoped for. The gain is that the rule is in one place.

## What we got wrong

The first version missed the bar of 1 s in several seeds, by up to 0.4 s. The bar and the seeds stayed as they were.

1. **Everyone went back to the first in line when it returned.** For a moment a busy shard's payments alternated between two terms, each waiting for the last, until votes timed out.
   Now terms are ordered, a node stays with the highest, and a lock's reply names the term that its shard is in.
2. **A node that came back from a cut brought a higher term,** before its links were up, and proposals to it were lost. A term is used only if its sequencer is connected.
3. **A coordinator held one lock for up to 0.9 s while it waited for a paused owner.** It now gives up after 250 ms of silence. A lock lapses after 500 ms, not 600, and none is granted to a caller that has left.
4. **A node that had lost the bucket took one more prepare,** which stalled a healthy shard for a second deadline. Its deadline now runs from when its log began to lag.
5. **That node also lengthened its own deadlines,** since the gap between batches grows with the age of what is in flight. The gap counts only while the bucket answers.

## Reaching 1,000 nodes

All reasoned, at 100,000 payments a second.

**Records** need up to 33,000 deciding PUTs a second, and the teller handles every listing, so they have a central node too. A mass restart walks every node's records.

**The log** needs 100 PUTs a second, of 20 KB and more. The sequencer handles 200,000 small messages and 10,000 requests for its term each second, which may take a core or two
under one lock. Three things would need work. Payments that arrive out of order leave passing gaps, so `gaps_per_term` must rise. Every node with a transaction in doubt seals
the term for itself, with about 20 requests under one prefix, where one node could do it for all. And past one sequencer's capacity, groups of databases would need terms of their own.

## The risk that it adds

Every payment now depends on one node being prompt. Any node that waits 200 ms for it in vain, while other peers answer, may seal its term, which aborts the payments in flight everywhere, and they run again.
A node with a fast clock, or a sequencer short of processor time, can cause that repeatedly. It costs only time, but we have not measured how much.

## Two mends

The decision log was level or better in every comparison, and an attack on its safety with 9,000 further seeds found nothing. It has replaced the records since `8b8e8bb`.
That attack did find two ways to stall it. Each is now a story, run with `cargo run -p sim -- --story NAME`.

| Story | Before | The mend | The story now demands |
|---|---|---|---|
| `peers_are_220_ms_apart`, and `700` | No payment for 30 s, since every sequencer was given 200 ms | [Patience follows the pings](one-deadline.md#patience) | Five round trips and 400 ms for a payment |
| `the_sequencers_bucket_slows_gradually` | Others' median was 909-946 ms, since the sequencer compared its lag with its own slow requests | It reports its lag, and each asker compares that with its own requests | A median of 200 ms, and none over 1 s |

## Any one node fails

The first stories harmed the sequencer or the busiest coordinator for exactly 3 s. `the_stall_is_short_whichever_node_fails` pauses any node, or cuts it from its peers or the bucket, for 0.2 to 4.2 s,
and times the others until 5 s after it is back. It missed the bar of 1 s in 4 seeds of 30. Nearly every miss was a *second* stall, caused by the failed node, that caught
payments which were still getting over the first. The bar and the seeds stayed as they were.

| What happened | Stall (s) | The rule now |
|---|---|---|
| After a cut, links came back one by one. The node took a healthy sequencer for silent, and sealed its term | 1.12 | A node that was outnumbered by silent peers shares no payment with them for 2.5 s |
| A node that was cut off could still reach the bucket, and sealed the term that everyone else was retrying in | 1.18 | Two other peers must answer before a sequencer is blamed, much as in Raft's pre-vote |
| The sequencer came back after 0.6 s and went on in its sealed term | 1.34 | Those who gave it up share no payment with it for 0.9 s |
| The network came back just as those two peers were asked | 1.22 | They are asked during the wait, and the sequencer has a last 50 ms after them |
| We let a node that was cut off seal after all at 2.5 s, for its own databases' sake, and it came back just then | 1.32 | It never does. They wait until it is back, or hands them over |
| No second stall: 600 ms for a paused node's votes, with a payment's own time before and after | 1.01 | A payment is aborted as soon as its coordinator or a voter has outlasted our patience |

The price is paid by the failed node's own databases, whose payments resume up to 2.5 s after a cut has healed. And if the sequencer and every other peer freeze together, the one node left
waits for their leases to expire.

Seeds 0 to 83 of that story now stall others for 0.47 to 0.94 s.

On five real nodes, the longest wait of a transaction that touched none of the victim's databases, retries included:

```sh
bucketbound bench --nodes 5 --merchants 500 --rate 1500 --mix 40/30/30 --connections 4000 --duration 9s --warm-up 2s --fault cut@2s+3s:sequencer
```

| Fault | The sequencer (s) | Node 0 (s) |
|---|---|---|
| `kill@2s` | 0.97, 0.63, 0.46 | 0.69 |
| `pause@2s+3s` | 0.80, 0.81, 0.85 | 0.56 |
| `cut@2s+3s` | **1.24**, 0.84, 0.85, 0.75, 0.85 | 0.61 |

These are all the runs of this code, in a development build, on 32 cores that other work kept at a load average of 66 to 132. One misses the bar. It ran at a load of 130 and kept no logs,
so we do not know that the load was the cause. The later runs of the sequencer were at 66 to 85.

## What is left

- A sequencer whose *links* slow down is replaced only once it misses the median patience of 200 ms. Until then every payment takes that much longer.
- Nodes whose payments share no database can stay in different terms for good. That costs only PUTs.
