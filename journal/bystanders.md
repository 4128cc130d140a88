# A second for bystanders, with room to spare

Kind: decision. Area: failover. Status: current.

## The problem

When any one node fails, a transaction that touches none of its databases may stall for 1 s. The stories for that passed on the seeds that we run, but any change to a node reshuffles
the seeds. On `5f7d509`, 4 of 41 seeds of `the_stall_is_short_whichever_node_fails` missed the bar, and 1 of 16 of `the_sequencer_is_cut_from_the_bucket`. We replayed each with a log of every abort and every seal.

## What we found

| What happened | Stall (s) | The rule now |
|---|---|---|
| A paused sequencer woke, and all its requests had "taken" seconds. It took the bucket for slow, gave decisions 6 s, and meanwhile accepted prepares on shards that were stuck | 1.15, 1.25 | A run of slow answers counts only until the next prompt one |
| A cut healed, and one late ping doubled everyone's patience with that node. A lock that was about to lapse was then kept for another 500 ms | 1.09 | Patience follows the quicker of the last two pings. A coordinator that gives up on a lock releases it, in case it was granted |
| One question to the sequencer had gone unanswered, and another waited out a patience of its own before the term was sealed | 1.01 | All give up together |
| A node that had lost the bucket held its last votes for 600 ms, although it refused new locks from 400 | 1.02 | One threshold for both |

Sealing a term also read back each seal that another node had created first, though the next listing shows the same. That was one round trip of four.

The first two are the mistake that the rules for liveness warn of: a wait that was learnt from a bad moment.

## Figures

The longest stall in each seed, in simulated milliseconds. `RUST_LOG=info cargo run -p sim -- --story NAME --seed N` prints it.

| Story | Seeds | Before: median, worst | After: median, worst |
|---|---|---|---|
| `the_stall_is_short_whichever_node_fails` | 40 | 790, **1,246** | 650, 823 |
| `the_sequencer_is_cut_from_the_bucket` | 16 | 880, **1,015** | 770, 846 |

On 80 further seeds of the first the worst was 897. One miss was left, of 1,346 in `the_busiest_coordinator_is_paused`: when the node woke, 2,400 payments that had waited for it came at once, and their
locks jammed. Since [that jam](lock-order.md) was mended, the worst of 96 seeds of three such stories is 855.

## What we considered

- **Detecting our own pause,** by a timer that fires late, and discarding the samples that span it. That is exact, but needs a field in every request, and does nothing for a blip of the bucket itself. Not built.
- **Bounding the round trip by the last few answers** in both directions. With a slow tail it would flap, and take the vote deadline with it. Not built.

The price of the last rule is that a log position which hangs for 400 ms now aborts its payments, where it had 600. By then it has been hedged twice.
