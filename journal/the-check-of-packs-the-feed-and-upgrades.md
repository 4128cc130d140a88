# The check of packs, the change feed and upgrades

Kind: check. Area: testing. Status: done.

A reader who wrote none of it read what was new since 988e4478 in packs, listings, reading ahead, shared seals, waves of aborts, the feed and `upgrade`, and tried it on real processes.
The builds were dev builds of 16ec15fc and of shortly before. They ran on six shared cores, at a load average of 20 to 190. The probes are not part of the project.

## What broke

- **The feed sent some upserts twice.** That is [fixed](bug-the-feed-sent-an-upsert-twice.md).
- **A pack whose table is damaged is never deleted.** With one bit flipped in each of a group's six packs, all its databases read right. Once they were dropped, the packs stayed, while three other groups were erased. It is open.
- **Seven refusals under overload took over 5 s,** and one 8.0 s. Those that the audit printed had waited for a change of owner, or followed an abort. It is open.

## Runs under faults

Packs exist only in groups of three names or more, so we chose names that share groups. The audit's names were not so chosen.

| Run | Result |
|---|---|
| The audit, seed 1800 | 28,418 commits. Every check held but `overload` |
| The recorder, with overlapping faults and a retention of 10 s | Held: 1,001 commits under 23 faults |
| Twenty databases in two groups, beside a model of their rows: updates, purges, copies, drops and lists, under kills, pauses and shutdowns. Then export, backup, restore and `verify` | Held in four runs, of which three began in formats 9, 10 and 11. They saw 229 packs, 160 copies and 143 drops. After the last drops and a restart, no pack, page or pin was left in 6 to 35 s |
| A flipped member, a flipped table, and lost packs | Right rows or XX001. `verify` named each group's packs |
| Two strict replicas of the fleet and one of a merchant, begun under load, and resumed at any node. Payments, savepoints, cascades, partitions, MERGE, TRUNCATE, new and dropped databases; and after the faults a COPY of 60 MB | The first run found the upsert. One without that statement held, and so did one with it after the fix. Each fed about 2,500 transactions |
| Open transactions, locks and listeners, under 12 faults | Held: 1,692 commits |
| Rolling forward and back, and `upgrade --finish` beside an older node that was paused and others that were starting | Held: 7,679 commits |
| 52 scripts of earlier bugs | 50 held. Two are out of date: one looks for a database's own lease, and one searches pages that are now compressed |

Five earlier runs failed by our own mistakes. Two of the recorder still used its old names. Two ran `verify` beside running nodes, and one backed up with no retention; both are refused.

## The changed tests

We read these, and did not run the deliberate mistakes. No existing model changed.

| Test | Verdict |
|---|---|
| `readers_that_run_again_leave_a_writer_most_of_its_commits` | **Weaker.** It wanted two thirds of a lone writer's commits, and was rewritten when it got 54%. Nothing now compares with a lone writer. Its readers must now commit, and its bound on one write is tighter than the 1.25 s of before, though that was loosened from 250 to 500 ms after a failure |
| `and_on_one_with_a_long_tail_...` | **Weaker.** It failed with 308 ms over 12 s, and now runs for 60 s. The stall that it found is still there |
| `hot_objects_are_fetched_at_once_...` | A little weaker. Pages got smaller, but the least gap between its bounds fell from 6 to 3 MiB |
| The stall after an overload | Stricter: 2 s on 200 seeds, and not 30. The bound of 1 s is a known bug, as it was |
| `slow_reruns_end_in_time`, `a_deposed_owner_is_asked_for_a_new_name` | As strict. They reach the same race another way, with the same assertions |
| `a_redefinition_outlasts_a_rewound_reservation` | The same assertions, after one more fault. No seed plays it without that fault now |
| `no-final-copy`, `empty-is-nothing` | As strict. Each has a new test, and the old ones stay |
| Other mistakes' edits | They follow the code, and break the same rules |
| `steps_wait_for_no_other_steps`, `no_rerun_pays_twice`, four former known bugs, `chaos`, `sixteen_workers_...` | Stricter |
| The judge's cases, and `online.rs` | As strict. Suspicion has its own cases |
| `forecast` with a pool | A client now gives its connection back between tries, so earlier figures do not compare |
