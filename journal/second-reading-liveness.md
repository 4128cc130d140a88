# A second reading of the fixes for stalls, judges and sealed terms

Kind: check. Area: testing. Status: done.

By a reader who wrote none of them. The attacks ran in the simulator, with five seeds each.

## The changed tests

| Change | Was the old one wrong, and is the new one as strict? |
|---|---|
| 1411bf7, a storm starts an isolated machine | Yes to both. A machine that runs cut off is a split, and `Isolate` declares the same harm. Every wait counts afresh from then, as from any new fault. No fault, time or limit changed |
| 5b062c7, the limit under two faults | Yes to both. The documents gave two faults 30 s, and the old check took 10 s of that back when one of them ended. It is kinder in only that case. No wait may pass 30 s, or 20 s under one fault |
| 47fdc28, `judge-without-trial`; 236a74f, `vote-before-durable` | The same mistakes, in their rules' new words |
| 47fdc28, `upload-ignores-latency` has a new story | Sound: a slow voter is now waited for, which hides the mistake after the first payment. The old story still runs, unchanged |
| 2da090f, `judge-between-stalls` has four nodes, not nine | Sound: among nine, the new rule against judging in a crowd hides it. That rule has a mistake of its own, and the story of nine still runs, unchanged |
| 2da090f, `gray.rs`, the network and the bucket | Code was moved, with the same limits. The new faults draw no dice |
| 9080a19, 258b1ed | They only add stories |
| 7962131 and bcbfa91, a log on a slow server | A new test, whose delay was raised to 11 s so that it fails. It shows that a log is never moved, but not the restart that suffers from it. `scale.rs` now has that, to be run by hand |

The verdicts on mistakes are by reading. `./test` checks that each is still caught.

## Safety, by reading

Nothing was found in the new code.

- A coordinator runs a payment again only after `Rewound`, which it gives before any prepare, or once it knows of the abort. An aborted prepare keeps nothing, not even a `setval`.
- A gateway tries late votes again only after a refusal that says that nothing committed. If a transaction may write and its decision is late, that is 40003 and is not tried again. Nor is one with a `setval`.
- `Sealed` is answered before anything is appended. A term's seals, and not who opens the next, decide what it committed.

## Attacks

| Attack | Result |
|---|---|
| Two of three nodes are killed; seven of nine | All databases are back in 3.4 s; 0.8 s |
| One of three is killed, and its only witness is paused | 15.4 s |
| A firewall refuses both ways between two of three | No lease is lost |
| Nine nodes each run for about a sixth of the time, with pauses of up to 1.6 s | No lease is lost |
| A clock at twenty times the rate; one at five times, on a node that is cut off | Only that node loses its lease |
| Two of three vanish while the bucket's clock stands | **Over 30 s. The fix for racing clocks had caused that, and [it is mended](bug-a-stopped-bucket-clock-kept-dead-nodes.md)** |
| Two of four stutter | **They are not replaced.** Since fixed: `half_of_the_nodes_stutter` |
| A node stutters while it leaves | **37 s in two seeds.** Since fixed: `a_node_stutters_while_it_leaves` |
| A payment works for 6 s, and then its vote is late | **40001 after 6.4 s, of 5 allowed.** [Since fixed](bug-slow-payments-were-refused-late.md) |
| A node leaves just as the sequencer is paused | **Bystanders stall for 1.3 and 3.4 s in two seeds.** [Since fixed](bug-a-handover-added-to-a-stall.md) |
| A `setval` is rolled back while the log is stuck | **It lands after its 40001.** [Since fixed](bug-a-setval-landed-after-its-refusal.md) |

The last five are older than these fixes, or are cases that they did not reach.

Two bugs that were then open had no test, since each needs real processors to be saturated: a drain that pauses a database for over 2 s, and one role's flood of brief transactions.

## What this reading changed, read by a third

`holds` in `outages.rs` tries 40 seeds where it tried one. Each test there still has to fail with its own message, and a fix must now pass them all, so it is stricter.
The edits of `now-without-the-silent` and `last-rows-stay` drop the same rules as before, and `answers/pool.rs` only gained comparisons.
