# A node is judged by its work, and by its peers

Kind: decision. Area: failover. Status: current.

## The problem

A node kept its lease for as long as it could write its heartbeat, unless its own log was 3 s behind and it did not think the whole bucket
slow. That had three holes. It refused work at 2 s, so there was a band in which it neither served nor left. It took its own slowness for the bucket's.
And it looked only at the log.

No test saw this, since every fault in a storm was total, most were over in seconds, and service was checked only after they had ended. So we first
gave the simulator partial failures, and clients that must be answered within 20 s *while the fault lasts* (`crates/sim/src/liveness.rs`).
These are the seeds that failed out of 16, with the new stories on the code of `4406a42` (`cargo run -p sim -- --story NAME --seeds 0..16`):

| Story | Failed |
|---|---:|
| `one_nodes_bucket_is_slow` (3.5 s more) | 16 |
| `one_nodes_bucket_slows_gradually` | 16 |
| `one_nodes_bucket_has_any_latency` | 11 |
| `one_nodes_uploads_fail` | 16 |
| `an_upload_is_lost_after_a_stall`, `a_download_is_lost_after_a_stall` | 16, 16 |
| `the_bucket_blips_under_large_writers` | 3 |
| `nine_nodes_split_five_to_four` | 9 |
| `the_owner_of_the_roles_is_paused` (its bar is 1 s) | 16 |
| `storm_of_lasting_faults` | 13 of 100 |

Lost transfers, the blip and the roles have entries of their own. The split needed slow writes of the heartbeat to show: with staggered starts alone,
it failed in 4 of 8 seeds under heavy probing, and in none of 16 under light.

## The rule

A node follows any bucket request that is over 400 ms old, by sending harmless *trials* like it: the same read, or a write beside the same key. If none
is prompt for 4 s, or the request itself stays unanswered, it reports a stall to three peers, and goes on reporting. A peer that is well sends the same trial four times. If each takes
under a quarter of the reported time, and does so again 4 s later, the peer declares the node gone. The node comes back cordoned until its trials have been prompt for 8 s.
Round trips to most of its peers are one more kind of trial.

On real processes, with 3.5 s added, with failing uploads, and in a split of five to four, no database was out for over 11 s (measured twice each, debug build, busy machine:
`cargo test -p bucketbound --test failures -- is_replaced split --nocapture`).

## What we considered

These were reasoned out, and not built.

- **The figure in the heartbeat.** That was the design. But the heartbeat travels by the slow path. At 10 s a request, the bad news lands 22 s after the fault, while
  older good news keeps the lease alive. So the report goes to peers directly. A node that cannot reach them gives its shards up already.
- **Each peer compares the figure with its own.** An idle peer has no figure. And if one key is slow for everyone, its database's owner looks sick and all others look well, so each
  owner in turn would be replaced, with all its other databases. A trial of the same key tells the two apart (`one_key_is_slow_for_everyone`).
- **Count only requests that are never answered.** At 700 ms every request is answered, and every vote is late.
- **The node resigns when its peers' figures are better.** When all slow down at once, each sees the others' old figures, and all resign.

## What we got wrong

- **The first trial of a create was a plain PUT.** `successors_share_a_weak_bucket` holds up every create of a decision. Each node's trial was prompt, each peer's too, and 19 of 20 nodes were
  replaced within a second. Now a trial has the same verb, and a peer with a stalled request of its own does not judge.
- **One comparison was enough at first.** When a squeeze ended, `scale squeeze` lost three leases in one second: slow trials from before lost to prompt ones from after.
- **We took a link's patience for its round trip.** Above 2.5 s no ping is ever answered, so the patience never grew, and each new connection's greeting ended the silence.
- **Serving slowly took more than not refusing.** With 3 s added for everyone, the bucket's round trip was learnt too late and stopped at 1 s, so votes missed their deadline and every sequencer
  looked stuck. And an answer's deadline of 5 s was less than a payment's two writes. It is 10 s now. `every_nodes_bucket_is_slow` went from 8 failures in 128 seeds to none in 640.
- **We gave uploads four times what 64 kB/s would take.** Fifty loaders on 100 kB/s took longer, with their retries, and were left in doubt. It is ten times now. Stuck uploads cost the lease much sooner.

## A bucket that is erratic for everyone

On [200 machines](runs-on-separate-machines.md) one of ten bucket servers was overloaded. All 200 nodes reported stalls, and about 90 healthy ones were replaced, which fed the overload. A judge needed only
two lucky moments, and had a new chance with every report. Now a node that has itself reported a stall in the last 4 s does not judge.
Simulated: `the_bucket_is_erratic_for_everyone` lost a lease in 19 of 100 seeds without that, and in none of 60 with it. **It has not been tried on those machines.**

- **The story took three tries.** The first two made only a sixth of the keys erratic, and let the nodes' spells end at different times. A stricter rule than this one still lost a lease in over half of those seeds.
  In the seeds that we read, the judge had not used those keys, or had been well for 16 s. To it, that is the same as a fault of the other node's own. So this case is narrowed, and not closed.
- **That stricter rule** (`c26112a`) had a judge abstain for 16 s, and start again after any trial that it failed. On a noisy bucket a stalled node then kept its lease too long: seed 1315 of
  `storm_of_lasting_faults`, and we think seed 6596 of `storm_of_large_transactions`. Taken out again.
- **Abstaining after any slow trial,** even one sent for a peer, left those seeds failing. It also kept a stalled node for over 20 s in 5 of 600 seeds of `storm_of_lasting_faults`. Dropped.

## What went

| Gone | In its place |
|---|---|
| `STUCK`, and not renewing behind a slow log; `Bucket::is_queueing` | The rule above |
| `LOG_STUCK`, and the answer's deadline that ended early with it | Work is refused only when no answer could be in time |
| `SILENCES`: waiting for uploads in units of the bucket's patience | A fixed bound for their size |
| The `-cordoned` mark, its deletion, and its repair after a late copy (`misstated`) | One bit in the heartbeat's size. A counter orders heartbeats, whether a listing or a peer brings them |
| Patience with a log's recovery owner: learnt, doubling, and suspended while the bucket was silent | The first has 5 s, the second races it, and there is no third |
| Sounding the bucket; refusing to recover a log for a peer; calling for help | A recovery owner that is stuck is replaced like any other node |

The rule is not smaller than what it replaced: it added about 330 lines, and about 170 went. What it buys is that nothing else needs a timeout of its own for a node that is stuck.

## What is left

- We cannot see a transfer move. If only large ones are lost, and silently, a node first gets the time that they would take at 64 kB/s: two minutes for 8 MB.
- A fault that no trial reproduces, such as one key that hangs for one node, lets the node back after 8 s. If it recurs, so does the outage.
- Peers judge at once and apart, so the limit of half the nodes cordoned does not hold against many stalls that begin together.
