# The check after the fixes at the edges

Kind: check. Area: testing. Status: done.

Someone who wrote none of the code read [the list of promises](../audit/PROMISES.md) against the brief and the documents of a89d946, added rows 58 to 70, and checked it while the fixes landed.
**No fault of a node lost, doubled or tore a commit, gave a stale answer, or changed a past moment. Three runs of the audit failed on time, and five cases of 85 still fail.**

Every node was a process of its own. Each seed ran once, on a dev build, on 32 cores at a load average of 25 to 170. So the times are worse than a quiet machine's, and no run was of a release build.
Nothing that landed after 5ba1b3e was checked.

## The recorder

An outside recorder drives payments, reads of the past, copies, backups, exports, dumps and migrations at once, on four nodes. It then restarts them with empty disks, and checks its record.
In a storm, up to three faults overlap. *Eager* is `--collect-eagerly`. All seven runs hold: 44,120 acknowledged writes under 185 faults.

| Commit | Seed | Faults and settings | Retention | Threads | Writes | Faults |
|---|---|---|---|---|---:|---:|
| 3357eb7 | 71001 | Storm, eager | 10 s | 32 | 5,566 | 31 |
| 11af85a | 71005 | Storm, eager, lying clocks | 2 s, and changing | 2 | 4,696 | 29 |
| 11af85a | 71006 | Five minutes of cuts, brief pauses and a narrow link with no kill, eager | 60 s | 32 | 8,581 | 26 |
| effdcd7 | 71008 | Storm, five nodes | A day | 2 | 4,619 | 26 |
| 236a74f | 71012 | Storm, eager, lying clocks | 10 s | 32 | 4,521 | 24 |
| 236a74f | 71013 | One fault at a time | A day | 32 | 9,613 | 17 |
| 5ba1b3e | 71015 | Storm, eager | 10 s | 32 | 6,524 | 32 |

With one fault at a time, the longest outage was 15.7 s. In a storm it was 29.2 s.

## The audit

*Finite* is `--bucket-flags='--bandwidth 20MB --request-limit 2000 --connection-limit 500' -- --collect-eagerly`. `--doctor` was not run.

| Commit | Command | Committed | Result |
|---|---|---:|---|
| 39b667d | `run.py --seed 71007`, finite | 55,379 | **`overload` fails 3 times** |
| effdcd7 | `run.py --seed 71010`, finite | 44,144 | **`overload` fails 8 times** |
| effdcd7 | `run.py --mass-death --seed 71009 -- --threads 2` | 19,847 | Holds. Service was back in 5.2 s at most |
| effdcd7 | `run.py --gray --seed 71011 -- --threads 2` | 41,825 | Holds. The longest outage was 18.9 s |
| 236a74f | `run.py --bystanders --seed 71014` | 26,643 | **`stall` fails twice, and `coverage` once** |
| 3357eb7, 5ba1b3e | `past.py --seed 71002`, `71016` | 1,427; 1,462 | Holds in 224 and 231 readings |
| 3357eb7, 5ba1b3e | `isolation.py` | | Nothing told apart on 503 routes |
| 3357eb7, 5ba1b3e | `restore.py --seed 71003`, `71017` | | Holds in 251 and 250 weighings |
| 3357eb7, 5ba1b3e | `succession.py --seed 71004`, `71018` | | No leak in 92 and 95 handovers |

1. **Refusals under overload took over 5 s.** In the first run, 3 of 931 took 5.2 to 6.9 s. All three came within 25 ms, through three nodes, and said that an owner could not be reached, yet no node logged any trouble.
   The second run came after [the fix for slow payments](bug-slow-payments-were-refused-late.md), and 8 of 872 took up to 5.5 s. We could not tell the product's share from the machine's, so it counts as a bug.
2. **Two bystanders' payments stalled for 2.9 s, of 1.** The victim was paused in the second in which a restarted node took the roles and nine databases over, so the fault missed the roles' owner. Both payments had been sent
   0.2 s before the pause, and got 40003 for a lost node. Probably they had been routed to the victim, as their databases' last owner. The other five faults stalled nobody for over 0.73 s.

## Cases and probes

Each of 85 outside scripts once showed a bug on a89d946. All ran on 236a74f, where 77 held. One had first been started in the wrong folder, and did not run. Then 46 ran on 5ba1b3e, with all eight failures among them, and three of those had been mended.
The five that remain are known issues:

- A transaction that is sent whole conflicts if it has a cursor, a read of the past, a lock after a write, or a few other things.
- Two lone COPYs of three get 54000.
- Rows that are deleted from a database that stays remain in the bucket's bytes. Two scripts show it.
- A late pin keeps a dropped database's pages.

63 probes tried the rows that had no check: limits, strangers, logins, rights, round trips and a log that nobody reads. They found one bug: a session could not name its own temporary schema as `pg_temp_16385`, which was
taken for a database. That has been mended, and the 55 probes that ran again on 5ba1b3e all hold.

Not run: `bench`, `scale`, `chaos --hostile`, and the drivers and frameworks.

## Afterwards, on a release build

The authors then ran the same 85 scripts and the recorder on a release build of daa9c56. The recorder held, with 11,051 commits under 15 faults, and so did 79 scripts.
The five above still failed. So did one that overloads a server of the bucket, which cost five leases and is a known issue too.
