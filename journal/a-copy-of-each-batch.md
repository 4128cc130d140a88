# Two stored objects hold each batch before its commits are acknowledged

Kind: decision. Area: committing. Status: current.

[A lost last batch](bug-a-lost-object-still-halved-a-payment.md) cannot be told from one that never arrived, and [a damaged one](bug-a-damaged-batch-stopped-every-database.md) stops all of its log's databases.
Both need a second object before the acknowledgment. From format 13 each batch has one. It was taken out once, since two stories failed with it and the longest had hardly been run. Both fail without it too: see below.

| Option | Commit | Result |
|---|---|---|
| PUT a copy under the next key, and wait for both | "Store each batch twice before acknowledging it" | The model loses a commit: the copy can land after recovery has looked for it |
| Create the copy too, and have recovery seal both keys | "Seal a batch's copy too" | Not run. It waits for the slower of two PUTs, and carries every batch twice |
| **Count a batch once any two stored objects hold it:** its position, its copy, or later positions that carry it | "Count a batch once any two stored objects hold it", and the three after | Below |
| Send no copy while later positions will carry the batch | None | It might save most of the bill on a busy log, and none on a quiet one |

A mark says from which position a log has copies, so that a damaged batch of format 12 is still named. `models/batch_copies.py` checks the rule, with five broken variants.

## Cost

One run each of `sim forecast`, on three nodes. The target is a p99 under 250 ms for each kind.

| Flags | p99 of reads, writes, payments before (ms) | After | Bill before | After |
|---|---|---|---|---|
| `--rate 5000 --seconds 5` | 86, 123, 146 | 83, 127, 150 | $0.43 a million | $0.69 |
| The same, `--latency s3` | 108, 166, 193 | 109, 172, 200 | $0.43 | $0.70 |
| `--rate 5000 --seconds 12 --latency long-tail --writes-per-key 1` | 101, 118, 157 | 135, 165, 210 | $0.43 | $0.66 |
| `--rate 5000 --seconds 15 --bandwidth 4MB` | 97, 149, 174 | 102, 194, 245 | $0.43 | $0.70 |
| `--rate 200 --seconds 100` | 134, 140, 217 | 137, 144, 215 | $1,241 a month | $1,943 |

The last row is over the bound of `a_quiet_cluster_pays_for_few_requests`, which is raised by that much, from $1,250 to $1,960.

## What failed

5,810 storms of ten kinds passed, and so did 294 of the 296 shorter stories, on 60 seeds each.

| Test | Cause | State |
|---|---|---|
| `a_lone_write_is_hedged_on_a_new_key` | An overdue batch needed two later positions | Fixed: the copy of a position that is sent only to carry also carries, and it goes sooner. 400 seeds pass |
| `a_busy_nodes_link_is_cut_to_a_trickle` | Twice the bytes must cross the link | Fixed: writers wait sooner while the bucket is silent. 400 seeds pass. To make them wait once the window is full was not enough |
| `a_limping_node_does_not_fill_the_pool` | Payments wait for the votes of a node that is already a suspect. 4 seeds of 16 fail without the copies, at up to 1.25 s | Better: they are aborted. 2 of 16 still fail, at up to 1.13 s. The node must complain for half a second, and runs once in 0.2 s, so it becomes a suspect only after 0.8 s |
| `every_nodes_bucket_is_slow`, 14 seeds of 300, and none before | Probably the 16 requests that commits may always have in flight, which now hold half as many positions | Fixed: the last commit doubles them. 150 seeds pass |
| `one_of_two_nodes_cannot_dial_the_other`, seed 42 | Its 3 s of isolation do not always end an idle connection, and there is then no fault. 4 seeds of 2,000 fail without the copies too | The story was wrong, and now resets that connection |

In one run each of `bench` on three nodes at 2,000 tx/s, on a busy machine, the copies took a payment's p99 from 199 ms to 200, and the cost of a million transactions from $0.47 to $0.76.
