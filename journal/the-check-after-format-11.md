# The check after format 11

Kind: check. Area: testing. Status: done.

Someone who wrote none of the code checked [the list of promises](../audit/PROMISES.md) again, [as before](the-check-after-the-harder-fixes.md).
**No fault lost, doubled or tore a commit, gave a stale answer, changed a past moment, or raised a false alarm in a node. Three time limits were missed, and four smaller bugs were found.**

Each seed ran once, on a dev build, on 32 cores at a load average of 50 to 380. *Nearly* is a build from between 9fe6181f and a5ecf2e2, which lacked the last fixes to SQL.

## What broke

1. **After a blip of the bucket, every node gave its databases away (P24), and a write took 23.9 s, of 20 (P22).** That is new with 9fe6181f. `flee_slow_log` tries its own log and then another prefix.
   If the blip swallows the first trial and ends before the second, the log passes for slow. Three nodes under light load all did so after a silent outage of 7.5 s, and none after one of 4 s.
2. **A payment stalled for 1.26 s, of 1 (P23),** when the sequencer was paused. The load was 130, and one took 0.89 s with no fault. We did not trace it.
3. **After a restart of every node, one route took 47.8 s (P19),** on 72bb1278 at a load of 250. Logs were recovered and databases taken over in 3 s. Then all four nodes logged stalls, and clients that wait 3 s kept giving up.
   It looks like a shortage of processors, which we did not prove. Another seed took 4.9 s on a5ecf2e2.
4. **An `export` died of SIGSEGV (P53),** once, in `pthread_detach` on its main thread. By reading, the runtime's shutdown detached a thread just as that unmapped its stack. 553 more exports did not repeat it. [a19941e6 detaches none](bug-a-command-crashed-as-it-ended.md).
5. **A node whose cache disk hung never started (P17).** [8e5ecd94 fixes that](bug-a-hung-disk-kept-a-node-from-starting.md).
6. **Lone COPYs of scattered keys took a node of 256 MiB to 485 (P52).** The peak came on a successor, after a kill. ea84d944 [partly fixes that](bug-a-spilling-copy-kept-unchanged-pages.md), and we did not measure it.
7. **An `export` that could not dial a running cluster logged that a decision was corrupt.** It is the one outside script that failed, and 2236ef9a fixes it.

Two events are unexplained. A node that was started again in a probe did not open its port in 40 s; we kept no log, and 90 more such starts were prompt.
And in seed 93109 a paused node died of SIGHUP, in the second in which the shell that had started the audit ended. So that was probably our own doing.

## The recorder

| Build | Seed | Faults and settings | Threads | Writes | Faults | Result |
|---|---|---|---|---:|---:|---|
| 4204686e | 93101 | Storm, eager | Default | 2,397 | 35 | Holds |
| 4204686e | 93102 | A storm of kills, late writes and cuts, eager | 2 | 2,750 | 51 | Holds |
| 4204686e | 93106 | Storm, eager, lying clocks, a changing retention | 2 | 2,200 | 32 | Holds |
| 72bb1278 | 93108 | Eager: seven minutes with no kill | Default | 6,861 | 26 | Holds |
| bb246c82 | 93107 | A storm of restarts, in which format 11 takes over from 014a0f47 | 2 | 2,545 | 41 | Holds |
| Nearly | 93201 | Storm, eager, and the same upgrade | Default | 2,811 | 29 | Holds |
| Nearly | 735324 | One at a time | 2 | 4,188 | 17 | Holds |
| a5ecf2e2 | 518460 | One at a time | 2 | 5,929 | 16 | Holds |

A second program killed every node under payments, and damaged or removed a batch, a segment or a truncation point. In 32 rounds, 22 of them on format 11, each database was right or got XX001, and all were right once the key was restored.
A third sent whole transactions to hot rows with no unique key. 1,524 committed under 27 faults, each once.

## The audit

| Build | Command | Committed | Result |
|---|---|---:|---|
| 72bb1278 | `run.py --seed 93109`, finite and eager | 57,022 | **`recovery` and `processes` fail once each,** as above |
| a5ecf2e2 | `run.py --seed 93203`, finite and eager | 38,356 | Holds. The slowest refusal took 4.5 s |
| a5ecf2e2 | `run.py --gray --seed 93202` | 38,677 | **`outage` fails once** |
| a5ecf2e2 | `run.py --bystanders --seed 93204` | 25,386 | **`stall` fails once.** So does `coverage`, as last time: the pause of the roles' owner struck another node |
| a5ecf2e2 | `run.py --mass-death --seed 93205 -- --threads 2` | 29,555 | Holds. Service was back in 3.0 s at most |
| 4204686e, a5ecf2e2 | `past.py`, seeds 93103 and 93206 | 2,920 | Holds in 475 readings |
| 4204686e | `restore.py --seed 93105` | | **No verdict.** At a load near 300, a read that it does not retry got 40001 for overload |
| a5ecf2e2 | `restore.py --seed 93207` | | Holds in 238 weighings |
| 4204686e | `succession.py --seed 93104` | | No leak in 87 handovers |
| a5ecf2e2 | `isolation.py` | | Nothing told apart on 503 routes |

## Cases and probes

85 of the 86 outside scripts hold on a5ecf2e2, and the same 85 on the build before it. The other is the `export` above.
Lone COPYs that move their table were whole or absent under kills, beside writers, readers, a copy and reads of the past.

`demo` and single probes hold on a5ecf2e2, and so do `scale cold`, `takeover` and `large` at 100 MB. `scale idle` counted 0.92 requests a second for each node.
A first run of it counted 2.51, since we had cut its time to settle from 4 minutes to 100 s, and snapshots were still being stored.

Not run: a release build, any commit after a5ecf2e2, `--doctor`, `bench`, `chaos`, the rest of `scale`, and the drivers and frameworks.
