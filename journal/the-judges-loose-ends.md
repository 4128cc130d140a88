# The judge's loose ends

Kind: decision. Area: failover. Status: current.

[One judge](one-judge.md) left several goals missed. Simulated figures are from `sim forecast --nodes 8 --rate 2000 --merchants 2000 --seconds 8`, with seed 0.

| What was missed | Cause | Change | Result |
|---|---|---|---|
| A paused node's databases waited 5.1 s under load | The measure. It counted transactions that were sent to the paused node, whose clients wait for their own timeout of 5 s | `bench` shows those apart | 2.7 s, and 5.2 s for its own clients, in one run of 8 processes at 3,000 tx/s on a busy host |
| A refusal took 32 ms | The gateway retried for 20 ms, in case the process had died | A peer that was already silent is a cause of its own, and is not retried | A median of 1 ms in that run, and 0.3 ms simulated |
| With 3% of 503s, payments' p99 was 390 ms | The rate limit was 1.7 times what was accepted, and a log may take an eighth of the limit. So the logs slowed, which lowered the limit | Refusals of up to 6% set no limit | 217 ms, as with none. At 10% it fell only from 628 to 414 |
| `now()` waited 15 s for a node that was cut off | The node comes back, and might have served | It comes back on *standby*, and repeats the steps of joining before it serves | Under 3 s in 300 seeds |
| An isolated node whose clock raced replaced its peers | Its 14 s passed before it saw their heartbeats | It holds back while the dates of its last four heartbeats move, but too little. A bucket's clock that stands does not move at all | No replacement in 60 seeds, at up to 15 times the speed |
| A node whose clock had stopped was replaced twice | It knew of no trouble, so it had no probation | Every node that is replaced has one, of 0.4 s at least | 60 seeds keep the limit |
| A healthy node was replaced in a squall (`storm` 926), and a lone judge gave no verdict (`the_only_judge_meets_many_errors` 198) | A listing had stalled for over 4 s, while trials of it were prompt. We infer that several attempts were lost, since copies of a slow listing are held back | A listing counts as stalled only if its trials are slow | That story failed in 1 seed of 100, and now in none of 600 |
| A cut node's databases were out for 3.1 s (`an_owner_is_cut_from_its_peers` 198) | The verdict came 0.2 s after it was due, since observers repeat themselves five times a second. Sealing a writer that still runs took 0.84 s | Observers speak the moment that a silence has lasted long enough | 1 seed of 100 before, and none of 400 now |

**Standby** could have been a bit in the heartbeat. But a late PUT could bring the bit back, and `now()` would then miss a commit. So it is a longer key, which the usual one always outranks.
Keeping a cut node out of the cluster until it reaches a peer would be simpler, but a side whose nodes have all given way must be able to come back.

**A failure soon after an overload** still stalls bystanders for over 1 s. A transaction is now resolved as soon as the judge avoids its silent coordinator or sequencer, whatever our own deadlines are.
By itself that took the misses from 14 of 50 seeds to 11.

**Healthy nodes are still replaced,** in 2 of 500 seeds of `storm_of_sick_nodes`, and 6 of 600 of `storm_of_lasting_faults` (1012, 1227, 1298, 1310, 1323 and 1573, just before 38f392ba).
In the first two, one node of three was already out, and a one-way cut made the wrong one of the remaining pair give way. The other six are not traced. Two came under a stall of one kind of request, and one in a squall.

**A quicker verdict hid a deliberate mistake.** With `one-way-link-counts`, a node came back and was replaced five times, yet no client waited too long. Its story now counts the replacements.

**Not done.** A request has one deadline at its client's node (`gateway/tries.rs`), and each cause of a refusal is worth a share of it. The coordinator, the opening of a shard and the census still have limits of their own,
and `Refusal::Unready` still leaves its reason in flags.
