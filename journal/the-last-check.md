# The last check

Kind: check. Area: testing. Status: done.

Someone who wrote none of the code checked [the list of promises](../audit/PROMISES.md) again, [as before](the-check-after-format-11.md): on a dev build of 91a9b6b8, and after the fixes that followed, on a release build of 8e161353.
**No fault lost, doubled or tore a commit, gave a stale answer, changed a past moment, or crashed a process. Two time limits were missed on the first build. The second met them, in easier runs, so both stay known issues.**

Each seed ran once, with the default number of threads but in the cases and probes, on 32 cores that were shared with other work. The tables give the load average.

## On 8e161353

| Run | Commits | Result | Peak load |
|---|---:|---|---:|
| Recorder 95003: an eager storm | 2,904 | Holds under 39 faults. The longest outage took 24.8 s | 50 |
| Recorder 95007: a storm, lying clocks, a changing retention | 2,264 | Holds under 26 faults | 50 |
| `run.py --seed 95001`, finite and eager | 52,974 | Holds. The slowest refusal took 4.3 s | 50 |
| `run.py --gray --seed 95004` | 40,772 | Holds, with 14.1 s at most. Its blip lasted 3.3 s, and those that fail last 7.5 s or more | 109 |
| `run.py --bystanders --seed 95006` | 22,906 | Holds. Payments stalled for 0.90 s at most, and 0.79 s with no fault | 48 |
| `run.py --mass-death --seed 95005` | 35,235 | Holds. Service was back in 2.9 s at most | 107 |
| `past.py --seed 95002` | 1,268 | Holds in 225 readings | 108 |
| `restore.py --seed 95008` | 406 | Holds in 204 weighings | 109 |
| `succession.py --seed 95009` | | No leak in 92 handovers | 107 |
| `isolation.py` | | Nothing told apart on 503 routes | 109 |

85 of the 86 outside scripts hold, and the other raised a false alarm. The single probes hold. With the second copy of each decision, a transaction across databases takes 2.13 round trips, where it took 2.03 (P69).
780 whole transactions on hot rows committed once each, under 16 faults. Six times we killed every node and damaged a batch or a truncation point: each database was right or got XX001, and all were right once the key was restored.

Not run on that build: `--doctor`, `bench`, `scale`, `chaos`, `demo`, the probes of blips and of scattered COPYs, and the drivers and frameworks.

### The script that failed

The recorder is also one of the scripts. With seed 106381, over 5,954 commits and 18 faults, it reported that an earlier moment held three transactions that a later one lacked (P29).
It takes the first time on `query`'s standard error for the moment that was read. One `query` began while every node was down, and first logged that it was waiting for one. So the recorder took that line's time, 01:31:13.78,
though the command went on to print 01:31:16.161841, which is the later moment of the two. With that one number corrected, the same record passes every check. We did not run it again. The two runs in the table skip log lines.

## On 91a9b6b8

### What broke

**After a blip of the bucket, a write of 8 MB took 21.5 s, of 20 (P22),** and two took 21.4 and 24.7 s on a new seed. No node gave its databases away, so 9dda0ac4 cured that, but not this.
Each wait is 4 s of computing, a blip of 7.5 or 7.9 s, and 9.5 to 12.8 s after it. In the worst, a small payment in the same database ended only just after the write.
We logged every upload in three more blips, where writes took 16.3 s at most. Lost uploads were sent again up to 4.1 s after the blip, since a node probes with one transfer of each class every 5 s (`flow/repeats.rs`), and a probe just before the end is lost too.
Two such turns would explain the misses, but we did not see that happen. No fix was tried.

**A sequencer that was cut off stalled payments for 1.43 s, of 1 (P23),** and a paused one for 1.06 s on a new seed. With no fault, the longest took 0.76 s.
In the first, every long wait began within 0.35 s of the cut, and what was in doubt was aborted 0.85 s after it, when the term was sealed. Then a whole transaction with ROLLBACK TO ran on the busiest database until 1.31 s, and the writers there all ended at 1.43 s.
We infer from those times that they queued behind it. [A simulation](bug-waits-on-a-busy-host.md) shows that a busy host is enough too.

**Ten lone COPYs of scattered keys took a node of 256 MiB to 325, of 320 (P52),** and three got 40001 with no fault. That was a known issue. [d1a020a2 has since fixed it](bug-a-spilling-copy-kept-unchanged-pages.md), which we did not measure.

### Runs that had failed

| Command | Then | Now | Load |
|---|---|---|---:|
| `run.py --gray --seed 93202` | 23.9 s | **`outage` fails again:** 21.5 s. Its other faults took 12.5 s at most | 77 |
| `run.py --bystanders --seed 93204` | 1.26 s, and a fault missed its aim | **`stall` fails again:** 1.43 s | 80 |
| `run.py --seed 93109`, finite and eager | A restart took 47.8 s, and a node died of SIGHUP | Holds, over 49,856 commits. Its restarts took 5.3 s at most | 94 |
| `restore.py --seed 93105` | No verdict | Holds in 232 weighings | 67 |

The last two had failed at a load of 250 to 300. Passing at a lower one does not explain them.

### New seeds

| Run | Commits | Result | Load |
|---|---:|---|---:|
| Recorder 94101: eager, 25 minutes with no kill | 24,928 | Holds under 95 faults. The slowest answer took 58 s, and the longest outage, after a pause, 20.0 s | Up to 260 |
| Recorder 94103 and 94303: eager storms | 5,806 | Hold under 75 faults. Overlapping ones kept a database out for 30.3 s, where the 30 s count from each | 230-270 |
| Recorder 94407: a storm, lying clocks, a changing retention | 2,339 | Holds under 29 faults | 240 |
| `run.py --seed 94201`, finite and eager | 48,886 | Holds | 270 |
| `run.py --gray --seed 94304` | 42,434 | **`outage` fails.** Its other faults took 11.7 s at most | 235 |
| `run.py --bystanders --seed 94406` | 23,708 | **`stall` fails.** So does `coverage`: the kill of the roles' owner struck another node | 250 |
| `run.py --mass-death`, seeds 94106 and 94305 | 57,828 | Hold. Service was back in 5.4 s at most | 215-240 |
| `past.py --seed 94202` | 1,417 | Holds in 213 readings | 250 |
| `restore.py --seed 94408` | 541 | Holds in 251 weighings | 240 |
| `succession.py --seed 94409` | | No leak in 122 handovers | 205 |
| `isolation.py` | | Nothing told apart on 503 routes | 250 |
| `chaos --hostile 4 --seed 94102` | | Holds. Others were 1.20 times slower, and beside `backlog` 1.50, of 1.5. A node took 740 MiB, of 1,024 | 60-100 |

Five silent outages of the bucket, of 4 to 9 s, moved no node's databases (P24). 2,535 exports all exited with 0 (P53), but that crash was so rare that 553 had not shown it before its fix either.
Five of the 86 outside scripts were run, and hold: three of `export`, with the one that had failed (P40), and two of healthy nodes that must not be replaced.

Not run on that build: the other cases and probes, `--doctor`, `bench`, `scale`, plain `chaos`, and the drivers and frameworks.

## On the last code

fad96f9d also caps how long a voter waits for its own log, and prints one message differently. Someone who wrote none of it checked a dev build, at loads of up to 71. All 86 outside scripts hold.

| Run | Commits | Result |
|---|---:|---|
| `run.py --seed 96001`, finite and eager | 53,104 | Holds |
| Recorder 96003 and 96007: an eager storm, and one with lying clocks | 6,021 | Hold under 59 faults |
| `run.py --bystanders --seed 96006` | 23,900 | **`conflict` fails:** [a drop met the first role](bug-a-drop-conflicts-with-the-first-role.md). **`stall` fails:** a payment took 1.04 s beside a paused node, and 0.79 s with no fault. So does `coverage`: that pause missed the roles' owner |

No run lost, tore or misordered a commit, or gave a stale answer.
