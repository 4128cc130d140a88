# A second reading of every old test that was changed, and of the promises

Kind: check. Area: testing. Status: done.

The reader wrote none of the fixes. This covers each line of a test, a checker or a deliberate mistake that existed at `a89d946`, and was gone or changed at `91a9b6b8`, tests beside their code included.
No test file was deleted, and no range of seeds was narrowed or moved.

## Looser than at `a89d946`

| Test | What it now allows | Verdict |
|---|---|---|
| `chaos`, the second look at owners | A database that nobody claimed a second into a fault counted as the victim's, and had 20 s for 2 | **Tightened.** It now counts so only if its last owner has answered, and claims other databases. `a_healthy_owner_that_gave_no_status_keeps_its_databases` |
| `mutated_messages` | 57P03 for 3 s after the faults end | **Still looser.** Without that, seed 8 failed, alone among 400, and any change to a node deals them again. At `a89d946` none of 400 did. That refusal was documented then too, but we have not shown that the old build could give it here. Those seeds also found [two overflows](bug-a-forged-number-overflowed.md) |
| The simulator's liveness check | A wait keeps its 30 s when one of two faults ends, and a machine that is started while cut off counts as a split | [The old check was wrong](second-reading-liveness.md). No wait may pass 30 s, or 20 s under one fault |
| The simulator's checker | A 57014 once the client's node has counted 60 s on a racing clock | [The old check was wrong](bug-two-tests-misjudged-the-fixes.md). The transaction must then be absent |
| `the_past_waits_as_seldom_as_it_can` | Two waits for a lone `now()`, where it had none | The recorded cost of a fix. The count is still exact |
| `tidy` | Time marks may stay | They are new, and one must stay. That they can pile up is a known issue, with a test |
| The scene `backlog` | A link that is wider by what the honest load uploads | [The old scene could not be passed](bug-the-scene-backlog-starved-its-own-load.md). It now also runs at its full length |
| `verify`'s crashed cluster | Up to five crashes, until one leaves a prepare in doubt | Only its set-up is repeated. Each crash must pass |
| `scale restart` | Three tries for the nodes' status | The bar on what they say is the same |

Four more are looser only than their own first versions, and did not exist at `a89d946`. The timed tests of `chaos` let reruns pass, but the command still holds them to 5 s, and fails. The others are
`a_pool_of_connections_does_not_all_queue_for_takeovers`, `nodes_that_start_one_after_another_seldom_read_a_log_twice` and `lost_uploads_of_several_sizes_do_not_each_wait_for_a_turn_to_probe`.
[Each was seen to fail without its fix](second-reading-time-and-restarts.md), and we left them.

## As strict, or stricter

| Where | What changed |
|---|---|
| `scan.txt` | Templates gain `public.`, and names in strings are lifted. One refusal became the right answer |
| `history.rs`, `check/moments.rs` | `now()` is held against every node's commits. Both cases that were excused are now anomalies |
| `generated.rs`, `defined.rs`, `sequences.rs`, `volatile.rs` | The allowances of 1% and 2% are gone, but for two listed queries. A round that meets a 40001 is played again, where it passed, and a conflict fails it |
| `stories/gray.rs`, `backups.rs`, `staging.rs` | Code was moved, with the same limits |
| `stories/expiry.rs`, `sealing.rs` | Each is steered differently, and has the same checks |
| `chaos/report.rs`, `episode.rs`, `tests/chaos.rs` | The same bars, with reruns in a column of their own. Outages come from the whole record. The old runs keep their seeds and flags |
| `storm.rs` | A drifting clock excuses only its own node. The faults and their dice are the same |
| `run.rs`, `simulation.rs` | A contained panic fails a run, as does a pin that is left. A seed that goes astray is still judged, and another is added |
| `catch.rs`, the mistakes | Every old mistake still needs a story that fails with it, and passes without. Some also switch off a newer rule that would hide them, so they show only that the two together are needed |
| `scheduler.rs`, `greed.rs`, `model.rs`, `hostile/`, `operations/`, `past/query.rs`, `migrate/faults.rs`, `scale soak`, `models/` | Cases were added, or the same ones follow a changed interface |
| `host/src/workers.rs` | Two tests went with the feature that they tested |

## Changed since `91a9b6b8`

| Test | Verdict |
|---|---|
| `lost_objects.rs`, four tests that lose a decision | As strict. Each now loses both copies, and has the same assertions. Two known bugs became ordinary tests with the same bodies |
| `delete-last-decisions`, `delete-term-seals` | Each still deletes what it did |
| `names.rs` | `length(s) >= 2` was answered, and such a condition must now be refused, since it could single out another merchant. A line with another function and a number takes its place, and ten more refusals are demanded |
| `unneeded.rs` | Stricter. Both known bugs' statements must now get PostgreSQL's answer, and one that still fails is the new known bug |
| `operations/memory.rs` | The known bug of scattered keys is an ordinary test with the same load and limit. It is still ignored, so `./test` does not run it |
| `restarts.rs` | Code was moved, with the same outage, times and seeds |

Another reader, who also wrote none of this, read the last changes, up to `8e161353`.

| Test | Verdict |
|---|---|
| `chores.rs` | [The old check was wrong](bug-two-tests-misjudged-the-fixes.md), and the new one is as strict for any node that has not counted 60 s |
| `chaos/episode.rs`, the tightening above | Stricter: whatever it counts as the victim's, the old rule did too. If a healthy owner hands its only database to the victim, the run can fail needlessly |
| `stalls.rs` | Each known bug expects the message of its own limit, so a wrong answer or another panic fails it. The seven that are not ignored were run, and missed just that limit. The one of large writes was only read |
| Seeds 187 and 6111, which `stalls.rs` replays | Neither was taken out of a range. `./test` runs the new story until 60 seeds have reached its fault, which is short of 187, and the sick nodes' storm from 1000, ten for each core. Seeds 1126 and 2949 stay in the long storm |
| Seeds 2003091 and 2081583 of `storm` | Both were replayed, and lie beyond the ranges that `./test` runs. The first has one anomaly, the outage that its test expects. The second has no test of its own. Its unreadable database had just been taken over by a node that was cut from its peers, as [its entry](bug-a-late-heartbeat-prolongs-a-dead-nodes-lease.md) says |

## The promises

We compared the README and `docs/` with `a89d946`, and with each commit that had narrowed a promise. These still had a bug written in as a condition. The promise now stands alone, and the bug is among the known issues.

- A whole transaction "may get 40001" after 10 s of reruns.
- An error that only one of two plans meets was listed as a mere difference.
- A lost object "shows only if another speaks of it".
- A session "goes on without" its line of the audit log after 5 s. That had neither a row nor a test, and now has both.

Two misses were told only in `docs/`, and now have rows: 40 s after losing many nodes on a starved bucket, and 1.7 times the calm p99 while a crowd hangs up. Neither has a test, since each needs saturated processors.

These stay, as clear refusals or as recorded costs: the 0A000 for names and oids that could mean another merchant, the limit of 200 operators, a seat that is taken from the role that has most, a login's half second for a stuck log,
the fifth of a database's time that readers can take, and a backup that will not replace the last good copy of a damaged database. What is said of `setval` and of seats is at full strength.

## The README's commands

They were run from a fresh clone of `91a9b6b8`, on a crowded machine, with `bench` at 2,000 tx/s. All worked, `./test quick` too, except the example of the past. Its date was refused, so that its next line copied the present, and it left the session in the past. It now runs as it is written.
