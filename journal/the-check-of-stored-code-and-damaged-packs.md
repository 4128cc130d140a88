# The check of stored code's session, damaged packs and the one deadline

Kind: check. Area: testing. Status: done.

A reader who wrote none of it read the riskier changes since 3140871a, and tried them on real processes. It found no lost or doubled write.
The builds were dev builds of f15e5479, unless a row says otherwise. They shared five cores with each other and the whole test run, at a load average of 10 to 180. The probes are not part of the project.

## What broke

| Finding | Now |
|---|---|
| A second superuser's views and definer functions kept its rights after it was demoted or dropped | Fixed in add3f52b. None of 19 routes shows it |
| A merchant's trigger could read every session's statement, if the platform's statement read `pg_locks` | Fixed in 868af940 |
| A deferred trigger missed what stored code had set, and could log the session's earlier actor | Fixed in 6a58a3de |
| An error lost a setting that a procedure had committed, and `current_setting` passed over a function's own `search_path` | Fixed in 6a58a3de |
| `SELECT set_actor(id), current_setting(...)` gave the old value in every row | Refused since cfc97ab0 |
| An advisory lock that a client has released still gives 0A000 in stored code. It did so 20 s after that client's node was killed | Open |
| A transaction that locks first gets 40001 without a fault | Open: [below](#a-row-that-changed-and-changed-back) |
| After its `COMMIT`, a procedure gets 0A000 for a first temporary table, `currval` or most settings. Two of the messages wrongly blame a connection to `postgres` | Open |
| A setting that was only ever set in undone work is NULL, and not empty. Stored code reads back `2000` where PostgreSQL says `2s` | Listed as differences |

We tried each fix with the probe that had found its bug.

### A row that changed and changed back

The transaction locks a balance in one database, and then one in another. Whole payments add and take away 1 meanwhile. Of 361, seven got 40001 at the second lock, naming the first database. A build of about 3140871a gave 1 of 305.
With a counter in the row it was 0 of 774. We infer that `tell_apart` finds the row the same on the snapshot and on the tip, and that the joint snapshot then falls between them.

## Runs under faults

| Run | Result |
|---|---|
| The audit, seed 2105 | Held: 33,709 commits. The slowest refusal took 4.1 s, and the longest outage 16.3 s |
| `--mass-death`, seed 2106; `--gray`, seed 2102, on 8801348c | Held, with 3.4 s and 12.3 s at most |
| `--bystanders`, seed 2107 | **Failed** its check of coverage, and was not run again. The roles' database had moved before its owner was to be paused, so that fault struck another node. Others stalled for 0.77 s at most. **Pauses and cuts kept databases out for 3.1 to 3.4 s,** where we promise 3 |
| `restore.py`, seed 2103; `succession.py`, seed 2104; `past.py`, seed 2101, and `isolation.py`, both on 8801348c | Held |
| The recorder, seed 296646 | **Failed,** and was not run again. It does not know 40P01, which 69 updates got, as in [an earlier check](the-check-of-import-partitions-and-the-scheduler.md). It locks in any order, but we did not trace those cycles. All else held: 3,305 commits, 16 faults |
| 126 other scripts of earlier bugs | 123 held, and three are out of date. Two of those held once we aimed them at groups' directories. The third searches pages that are now compressed |
| Transactions over 17 to 47 databases, beside payments, locks, cursors and advisory locks in a function | Held: 6,803 commits under 18 faults, and no deadlock. The slowest took 10.2 s. Two runs on earlier builds held too, though the first refused every transaction that used its stored code |
| Each pack's table damaged as it appeared, beside updates, drops, copies, reads of the past and restarts | Held: 186 packs, none left, and `verify` passed. So did 227 on an earlier build. Three first runs looked for packs in the wrong place |
| `import --follow` with batches that must be halved, killed seven times, and a node twice | Held, also on an earlier build |
| Four concurrent indexes beside twelve writers, with the owner killed in two, near 476934e2 | Held. No write took over 0.3 s |

Beside PostgreSQL 15, only refusals differed in about 9,800 generated queries of the newly planned shapes, and in scripts of `hstore`, aggregates, operators, `regclass`, exclusion constraints and changes of type.
The feed's 122 changes from updates had the same bytes as PostgreSQL's, but for the tables' oids.

Not tried: a swamped node, the scheduler's rounds at a high load, reads in blocks from a throttling bucket, the order of compaction, earlier formats, and dumps that name dropped roles. We only read 1ee36a6d and aa73b2af.

## The changed tests

We read these, up to aa73b2af, and did not run the deliberate mistakes.

| Test | Verdict |
|---|---|
| `readers_that_run_step_by_step_...` | Stricter than at 3140871a: 250 ms bounds the longest write again. **Still weaker than the test that it replaced,** since nothing compares with a lone writer |
| The long tail in `waits.rs` | As strict as at first. The run of 12 s is an ordinary test again, beside that of 60 s |
| `hot_objects_are_fetched_at_once_...` | **A little weaker.** Both bounds fell as pages shrank, but the least gap between them went from 6 to 3 MiB. The rest of `costs.rs` is as strict |
| `known_differences.txt` | **Looser:** twelve lines came and seven went. Each has a reason, and none is a row of an application's table |
| `a_role_sees_and_signals_only_its_own_sessions` | It follows the product: a join with `pg_stat_activity` now works, so only a signal from one is refused. In our probe that join showed a merchant only its own session |
| `scale fleet` | **Its restart's clock starts later,** after the kills and the emptying of disks, so earlier figures do not compare. It has one more bar |
| The stall after an overload, the drop beside the first role, `nothing_comes_to_lend_...`, the fleet's stages | Stricter |
| The judge's cases | As strict. They test both sides of the new 1.2 s, and keep 1.4 s for an unsteady cluster |
| The watcher of `a_coordinator_killed_...` | As strict. It only reads one more kind of log object |
| `endless-trust` | The same edit with a new story. The old story stays |
| Other mistakes' edits, and tests of staging, strain, hiccups, the scheduler and codecs | They follow the code. Two mistakes of the feed are back |
| `ignore-other-terms`, `no-second-run`, `no-second-plan`, `endless-chains` | **Weaker since 34fc7dc3.** Each also drops the firebreak, so being caught no longer shows that its own rule is tested |
