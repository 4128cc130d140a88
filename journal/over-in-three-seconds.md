# Ending one failure in three seconds

Kind: decision. Area: failover. Status: current.

**The problem.** [At 60,000 tx/s](reading-while-judging.md), a paused sequencer's databases waited 3.0 to 3.3 s, of 3, and a refusal took 7 to 9 ms, of 5. A limping node held up healthy databases for as long as it lasted.
A pause just after an overload stalled them for up to 2 s, of 1.

## The changes

| Change | Why |
|---|---|
| A silent node is replaced after 1.2 s. It still gets 1.5 s while nodes keep stalling, or if it is swamped | The wait was half of the outage. Where a stall of that length is ordinary, nodes have already told each other so |
| The crowd that waits for a takeover is limited at its clients' own nodes, and no longer at the heirs. The limit ends once the log is recovered and few databases are still opening | We infer that most refusals came after the verdict. Each crossed two links, and the heir's queues, just when the heir was busiest. The limit had lasted 5 s |
| A node is *starved* while none of its timers is on time, and it gets little processor time. If no other node limps, it is a suspect after 0.5 s and is replaced after 2 | Payments on busy databases are built on each other, so all wait for the slowest voter. No limit on the pool could have helped, and 8 s of that missed the goal of 4 |

Longest waits in seconds, of its databases and of the others, from `sim forecast --nodes 8 --rate 4000 --merchants 3000 --connections 525`. Each is one seed, with all three changes.
A kill needs no verdict, so its row shows the second by itself. Only the third acts on a limp before its verdict.

| `--fault` | adc1d894 | With the changes |
|---|---|---|
| `kill` | 1.02, 0.21 | 0.83, 0.21 |
| `pause --sequencer` | 2.60, 0.68 | 2.37, 0.68 |
| `cut-from-bucket` | 2.68, 0.48 | 2.39, 0.48 |
| `limp` | 2.55, **1.54,** and a late p99 for **9 s** | 3.15, 0.84, and for 2 s |

**The cost.** A starved node's own databases are now out for 3 s, where they were slow for 9. A lone pause of 1.2 to 1.5 s now moves a node's databases.

**The quicker verdict hid a deliberate mistake,** `endless-trust`. It has a new story, `a_sequencer_stores_no_decision`, beside its old one.

**Not built:** limiting the calls on any link whose pings are late. In a small cluster, or with one busy database, a healthy link carries most sessions, so a busy host would have caused refusals.

## At full size

[Another entry](figures-of-earlier-builds.md#one-failure) has each run of fbc0840f. They were not alternated with an older build, and the machine's processors waited for its host in the third round, and in the second run of 200 nodes.
We drew the plot from the reports' timelines, rounded to 1% of the rate and to 10 ms.

**We expected 2.5 s for a paused sequencer, and got 2.7, 3.0 and 3.2.** Refusals fell to under 5 ms, which is still far more than one hop should take. We suspect the generator, which handles them all, but did not measure it.
A kill takes 1.3 to 1.6 s at this size with no verdict to wait for, against 0.8 in the small simulation. So the rest is the takeover of 5,000 databases, the backlog's way through the pool, and clients' pauses. No logs were kept to divide it further.
The next things to try are reading ahead more than 48 databases at a time, since a suspect now lasts only 0.7 s, and a release build.

**Among 200 nodes the others waited 1.1 s.** We infer that this is the thin logs, which wait up to 60 ms for each write of a payment that runs again.

Two runs of 8 processes on five crowded cores committed a third of their 4,000 tx/s before any fault. They timed nothing, but the limping node was not replaced in its 10 s. We infer that the others limped too.
With little load on the busy machine, a paused node held up a login for 2.0 s, `SELECT now()` for 2.1 and an advisory lock for 2.4, in one run. Throttling `nodes/` stopped nothing, and a handover ended no open transaction.

**Not run:** half an hour of full load on a busy machine.

## The stall after an overload

In `a_stall_after_an_overload_is_no_longer_than_any_other`, the bucket is slow for four of seven nodes, and a fifth is paused 2 s after that ends. We changed three things.

1. A sequencer that was deposed for lagging could be counted as a silent one, which gives the next more time. Its own complaints now count too. We guessed this from the code, and 4 of 200 seeds were still over 1 s.
2. **Nobody pinged the coordinator** (we infer, of seeds 104 and 121). A participant has no call open on its coordinator, so unless it is one of the five observers, it never finds it silent. Its own deadline, which the overload had lengthened, was all that it had.
   It now takes the observers' word. Among 200 nodes, nearly every participant is in that position.
3. **Two sequencers began the same term** (108 and 158). The judge stopped avoiding a node that had been slow between one coordinator's choice and another's. A sequencer that succeeds another now tells everyone.

All 200 seeds are then under 0.85 s.

**The second was wrong at first.** Observers find a node that is 410 ms away silent between its answers, so its payments kept expiring, and one waited 20 s in seeds 1240 and 1518 of `storm_of_lasting_faults`.
Their word now counts only if our own link to it is as quick as most. The story is `a_distant_coordinator_is_waited_for`.

## One deadline

A whole transaction had carried the time that it had waited, and three places added to it. Every other task got 4 s afresh at the owner, whatever it had spent in queues and retries.
Now the client's node makes one `Deadline`, every call to an owner carries what is left of it, and retrying, opening, locking and coordinating all ask it.

Three limits stay apart from it. Work that has been appended must hear its outcome. The admission queues refuse by their own age, since that is how they tell an overload from a burst, though their time is charged to the deadline.
A listing of all databases is thousands of requests, and gives a group that is moving two deadlines. Reasons were already typed: `Need` and `Cause`, in `rpc/refusal.rs`.

## Fewer times

We counted `const NAME: Duration`, derived ones too, and also every literal `Duration::from_...(N)`, so that moving a number into a function gains nothing. Both include inline tests.

| Named, and literal | 83518944 | 3140871a | With this change |
|---|---|---|---|
| All of `node`, `protocol` and `bucket` | 109, 127 | 126, 144 | 102, 122 |
| Handling failures | 52, 54 | 51, 52 | 33, 36 |

The second row is `node`'s `cluster/`, `health`, `times`, `incarnation`, `rpc/{link,peers,relay,witness,hiccups,crowd,deadline,place}`, `txn/{sequencing,coordinator,waves}`, `shard/{placement,handover,heir,standby}` and
`gateway/{client,tries,pacing}`, with `protocol`'s `membership/` and `commit/{decisions,resolver}`. So the rise to 126 had come from other features.

Many were one idea under several names. Four said how long nodes take to join, and six how long an outage can last. Those are now in `node/src/times.rs`. About fifteen became a share or a multiple of such a time, so their factors remain, uncounted.
No value changed, except that the pause between moves for load went.

**The code is not smaller.** Those files had 5,800 lines in 83518944, and have 8,400. One judge replaced eleven rules, and one deadline the separate limits. But suspects, heirs, the crowd, hiccups and waves are new.

## Healthy nodes that are still replaced

Before these changes it happened in 1 of 2,500 seeds of `storm`, and 4 of 700 of `storm_of_lasting_faults`. Each of those four had two faults at once. In 1510 and 1649, and we infer in 1589, only two nodes were left serving, and the link between them was slow.
Neither can tell whose fault that is, and either would do better alone, so the higher id stays. In 1561 the bucket was failing a large share of everyone's requests.

These changes did not mend that. In fbc0840f it happens in 5 of 1,920 seeds of `storm_of_lasting_faults`, and 3 of 320 of `storm_of_sick_nodes`. One case could be mended: a node with slow links convicted its last peer just before it heard that it had been replaced itself.
