# The check after the harder fixes

Kind: check. Area: testing. Status: done.

Someone who wrote none of the code checked [the list of promises](../audit/PROMISES.md) again, [as before](the-check-after-the-edge-fixes.md), once reruns, purges and format 10 had landed.
**No fault lost, doubled or tore a commit, gave a stale answer, changed a past moment, or raised a false alarm about a lost object. Two promises of time were broken, and one of those is new.**

Each seed ran once, on a dev build, on 32 cores at a load average of 25 to 150. The whole check ran on df9cf95. Three later commits changed the nodes, so part of it ran on 606319e too.

## What broke

1. **A whole transaction that runs again can go unanswered for 50 s (P27).** That is when the recorder gives up. It happened once with seed 82109 and four times with 82114, at a load of 40 to 90, with one fault at a time.
   All five had a ROLLBACK TO and spanned two to six databases, and none was stored. In those runs, 141 of 2,043 whole writes of the forms that run a step at a time took over 10 s. Of the other 13,462, six did, and one took 43 s.
   By reading, `session/rerun.rs` allows 16 reruns and has no deadline, so a fault can make each wait afresh. We did not trace it, and no test shows it yet.
   Even in a calm, with 16 clients on three hot rows, such a transaction took up to 5.4 s, or 9.7 s if they shared an advisory lock. Plain payments beside them took 0.6 s at most.
2. **Refusals under overload took over 5 s (P26),** as before: 5 of 858 took 5.4 to 6.1 s, at a load of 86. All five came within 60 ms, through three nodes, and said that an owner could not be reached.
   Probably one starved node was briefly taken for unresponsive.

Two whole transactions also conflicted under faults. Both ran a step at a time across databases, which is a known issue (P10).

## The recorder

*More* adds deletions, long values that check themselves, and cursors, advisory locks and catalog reads inside payments. Purges then run beside copies and reads of the past.

| Commit | Seed | Faults and settings | Threads | Writes | Faults | Result |
|---|---|---|---|---:|---:|---|
| df9cf95 | 201910 | One at a time | 2 | 4,955 | 17 | Holds |
| df9cf95 | 82114 | One at a time | 2 | 5,564 | 19 | **P27, four times** |
| df9cf95 | 82109 | More, eager: twelve minutes with no kill | Default | 8,297 | 51 | **P27, once** |
| df9cf95 | 82106 | More, storm, eager | Default | 2,394 | 31 | Holds |
| df9cf95 | 82107 | Storm, eager, lying clocks, a changing retention | 2 | 5,295 | 42 | Holds |
| df9cf95 | 82108 | More, eager, a storm of restarts, in which this build takes over from e38a96c | 2 | 1,864 | 25 | Holds |
| 606319e | 82201 | More, storm, eager | Default | 1,747 | 27 | Holds |
| 606319e | 82204 | Storm, eager | 2 | 4,702 | 44 | Holds |

Five earlier runs, on 5c8838a and on builds between commits, found no fault of the system. Two of them reported only forms that we had added by mistake, and that are rightly refused.

A second program sends nine forms of whole transaction to hot rows, with no unique key that would stop a double. In three runs, 10,019 committed under 48 faults. Each was stored once, and its replies were those of the
run that committed. Its search of the bucket for deleted rows was blind at first, since a manifest's head is compressed. The last two runs inflate that, and found every live row and in the end no deleted one.

A third has six merchants fight for 30 seats while they pay, roles are created and nodes are killed. In two runs, none of 507 payments that got 57P01 was stored, and each of 2,581 roles had its line in the audit log.

## The audit, on df9cf95

| Command | Committed | Result |
|---|---:|---|
| `run.py --seed 82101 --doctor`, finite and eager | 46,496 | **`overload` fails 5 times.** All 45 forgeries were caught |
| `run.py --gray --seed 82102` | 39,490 | Holds. The longest outage was 16.9 s |
| `run.py --bystanders --seed 82103` | 23,666 | No stall over 0.9 s. **`coverage` fails once:** the roles moved between the audit's aim and its pause |
| `run.py --mass-death --seed 82104 -- --threads 2` | 29,970 | Holds. Service was back in 4.5 s at most |
| `past.py --seed 82105` | 1,473 | Holds in 232 readings |
| `isolation.py` | | Nothing told apart on 503 routes |
| `restore.py --seed 82111` | | Holds in 229 weighings |
| `succession.py --seed 82112` | | No leak in 84 handovers |

`run.py --seed 82003`, eager but with no limit on the bucket, held on 5c8838a.

## Cases and probes

All 86 outside scripts hold on df9cf95. One is the recorder, which can fail with another seed, as above. The 52 that are nearest to the later commits hold on 606319e too, and `demo` ends well there.
On df9cf95, `chaos --hostile 4` holds, and so do single probes of rights, limits, strangers, `/ready` and round trips.

Not run: a release build, `bench`, `scale`, and the drivers and frameworks.

After the fixes that followed this check, their author ran all 86 scripts once more, on a dev build of a5d7ea5f. All hold, with 5,717 commits under 14 faults in the recorder.
