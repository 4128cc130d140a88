# The audit, after the protocol changed

Kind: check. Area: testing. Status: done.

Since [its last run](independent-check.md), the log acknowledges out of order, one sequencer decides payments, reads across databases take no locks,
reads can be leased, a takeover trusts an index, and peers judge a slow node. Someone who wrote none of that listed the promises again. Rows 1 to 38 still agree
with the documents. Every figure here is measured, on release builds without LTO, on eight cores of a shared machine of 32. Its load average stands beside each.

## On b8d9597, with the past

Each command ran once, on 32 cores. The first eight ran four at a time, at a load average of 6 to 24. The two after them ran alone, until the last but one was started beside the stuck `backlog`.
**No run lost, doubled or tore a commit, gave a stale answer, changed a past moment, or let one merchant at another's data. Three runs failed, and none of those is mended.**

| Command | Committed | Result |
|---|---:|---|
| `audit/run.py --seed 1 --bucket-flags='--bandwidth 20MB --request-limit 2000 --connection-limit 500' -- --collect-eagerly` | 77,099 | **`overload` fails 6 times: refusals took up to 18.3 s, of 5 allowed.** The slowest recovery took 17.2 s |
| `audit/run.py --gray` | 49,587 | Holds. The longest outage was 11.9 s |
| `audit/run.py --mass-death` | 55,785 | Holds. Service was back at most 3.2 s after the bucket was mended |
| `audit/isolation.py` | | Nothing told apart on 503 routes |
| `audit/succession.py` | | No leak in 109 handovers |
| `audit/restore.py` | 7 of 11 loads | Holds in 277 weighings. Two loads were unknown, and the two spoilt ones refused |
| `audit/past.py` | 1,407 | Holds in 230 readings of 67 moments, 22 copies and a backup |
| `bucketbound chaos`, which drew seed 283750 | 191,060 | All six promises kept, with 14,867 reads of the past and 162 copies. The slowest timed answer took 4.0 s |
| `audit/run.py --bystanders` | 30,340 | The longest stall was 0.73 s, and the longest outage 17.6 s. **`coverage` fails once** |
| `bucketbound chaos --hostile 4`, which drew seed 536293 | | **Fails three times.** Outside `backlog`, the others' p99 was at most 1.03 times the calm one. The takeover took 1.3 s |
| `bucketbound chaos --seed 309 --faults bucket-cut --together 0 --duration 60s --clients 60 --threads 2` | 24,591 | Holds. Answers took at most 4.6 s, where 0f62c2a took 10.1 s |
| `bucketbound chaos --hostile 4 --seed 536293 --attacks`, which leaves out the scenes | | Holds. Slowdown 1.02, 752 MiB resident, and 299 beyond the ledger |

1. **Six payments under overload were refused after 8.6 to 18.3 s.** All crossed the database `d1`, and all heard at one instant that they depended on an aborted transaction. No node logged a fence or a forced decision.
   The other 752 refusals took at most 4.4 s. Commits in that flood took up to 17.1 s. By reading, a payment that is rewound after its first second is not run again. We did not find what aborted.
2. **One fault missed its aim.** The roles were handed to another node 0.3 s before their owner was to be killed. So that case was not tested, and no promise was broken.
3. **The scene `backlog` still did not end.** After ten minutes we lifted the limit by hand. The others' p99 was 32 s, and some of their transactions were given up. e5080ca did not cure it: nodes' sockets still
   queued up to 1.9 MB each. At one look, 95 closed connections held 70 MB for a link of 857 kB/s, and 101 open ones held 79 MB.
   Resetting abandoned connections is not enough. With `SO_LINGER` at 0 on every socket, one run of `chaos --hostile 4 --attacks backlog` had no closed connections left, but 66 open ones held 39 MB,
   and the scene had not ended after four minutes. So the nodes also have too many uploads in flight.
4. **A node took 1,194 MiB, of 1,024 allowed,** and held 645 MiB beyond its ledger, of 384. Each had eight threads. Those peaks came after `backlog`, but the scene `idler` had reached 486 beyond the ledger before it.

Rows 1 to 45 still agree with the documents, but for one change: a timeout or a cancel that ends a wait of over a second for a takeover now gets 40001, not 57014. These promises are new:

| # | Promise | Check |
|---|---|---|
| 46 | A past moment holds whole transactions, and all that an earlier one does. It reads the same from every node, after restarts and through `query` | `past.py`, `chaos` |
| 47 | `SELECT now()` is after every acknowledged commit, and before every later transaction | `past.py`, `chaos` |
| 48 | A copy holds one moment of its template, and outlives it | `past.py`, `chaos` |
| 49 | A backup holds one moment of the cluster, and nodes can start on it | `past.py` |
| 50 | A staged COPY comes all at once or not at all | `restore.py` |
| 51 | Under `as_of` nothing is written, and rights are those of the present | Not audited |
| 52 | A backup that is killed leaves its target whole. No sequence repeats a value in a copy or a backup | Not audited |
| 53 | A dropped database is erased some hours after the retention | Not audited |
| 54 | `migrate` commits each file in each database whole and exactly once | Not audited |

Rows 51 to 54 rest on their authors' tests. Only `chaos` skews clocks and lets history expire under a reader.

| Changed test | As strict, and can it fail? By reading only |
|---|---|
| `a_write_to_an_owner_that_is_cut_from_the_bucket_is_soon_answered` | New. It fails on the old wait of 10 s. Any early answer passes, a refused login too, so it does not show that the write reached the log |
| `a_takeover_outlasts_a_time_limit` | New. It fails on 57014. Any 40001 passes, also one for an owner that cannot be reached. It sends no payment and no cancel. Neither story has a deliberate mistake to show that it reaches its race |
| `a_lone_slow_batch_is_not_copied_at_every_round_trip` | New. It allows three copies in 1.2 s, where the old rule sent one each round trip |
| e5080ca, `chaos --hostile` | The same bars, load and link. It was meant to be kinder, by delivering less of an abandoned upload. A node still does not reset such a connection, and the run above shows that the test can still fail |
| The simulator's and `chaos`'s older tests keep no past | Yes. They delete as early as before. The 15% of storms with default tuning [no longer delete pages](checking-the-past.md#what-two-readers-found), and that link has three more tests that are weaker |
| The checker, for reads of the past | Yes. Only a read under `as_of` may miss a write, and a new pass judges those |
| `trust-the-index`, `inherited-snapshot` | Each must still be caught, by a new story. `an_index_is_older_than_its_databases_last_owner` is left with no mistake to catch |
| `a_corrupt_object_is_an_error_that_names_it_and_harms_nobody_else` | Yes. The changed bit is now in the part that a takeover reads |
| f25c100, a dropped chain of copies | **Looser:** 120 s, not 60. It is a new test, and the documents allow hours |

## On 0f62c2a, with format 8

Each seed ran once, on the default release build, with six to fourteen cores of a machine whose load average was 12 to 55 (90 at the end of the last run).
**No run lost, doubled or tore a commit, gave a stale answer, or let one merchant at another's data. Three runs failed, on time or memory, and none of those is mended.**

| Command | Committed | Result |
|---|---:|---|
| `audit/run.py --seed 301 --bucket-flags='--bandwidth 20MB --request-limit 2000 --connection-limit 500' -- --collect-eagerly` | 73,659 | Holds, `conflict` and `overload` too. The slowest recovery took 17.8 s, and the slowest refusal 4.2 s |
| `audit/run.py --gray --seed 302 -- --threads 2` | 46,317 | Holds |
| `audit/run.py --bystanders --seed 303` | 29,495 | **`stall` fails once: 1.07 s** |
| `audit/run.py --mass-death --seed 304 -- --threads 2` | 56,352 | Holds. Service was back at most 2.4 s after the bucket was mended |
| `audit/isolation.py` | | Nothing told apart on 503 routes, now with MERGE, views and GRANT |
| `audit/succession.py --seed 305` | | No leak in 117 handovers |
| `audit/restore.py --seed 306` | 6 of 11 loads | Holds in 234 weighings. Three loads were unknown, and the two spoilt ones refused. One pause came just after its COPY had ended. With `--doctor --seed 310` it fails 7 times, as it should |
| `bucketbound chaos --seed 307` | 211,924 | All five promises kept. **An answer took 9.8 s, of 5 allowed** |
| `bucketbound chaos --hostile 4 --seed 308` | | **Fails twice.** Outside `backlog`, the others' p99 was at most 1.07 times the calm one. The takeover took 1.4 s, and resident memory peaked at 810 MiB |

| While this lasts | Longest outage, of 20 s allowed |
|---|---:|
| 3.5 s is added to one node's bucket requests | 13.7 s |
| One node's page uploads are reset; are lost | 11.9 s; 11.7 s |
| A 3 s stall, and later a lost upload; a lost download | 5.0 s; 1.7 s |
| A blip of 2.4 s under four writers of 8 MB | 6.1 s |
| Nine nodes split five to four | 7.6 s |

| The victim | Bystanders' longest stall, of 1 s allowed: killed, paused, cut off | Its own databases' outage |
|---|---|---|
| None | 0.23 s | |
| The sequencer | 0.63, **1.07**, 0.67 s | 2.4, 17.4, 14.3 s |
| The roles' owner | 0.63, 0.95, 0.63 s | 2.2, 15.2, 15.3 s |

### What failed

1. **A handover adds to the sequencer's stall.** Only the busiest database passed 1 s. It was being handed to a node that had restarted 4 s earlier, and a handover must wait for its shard to settle before it
   spends its own half second. We first suspected the shared processors, but 36 further pauses at a load of 50 stalled for 0.47 to 0.81 s. Of 18 that each followed a restart, one stalled for 1.21 s, again on a database in
   mid-handover. The audit waits for 2 s without a move before each fault, and nodes wait 3 s before they move anything. We left it so, since that overlap can happen to anyone.
2. **An owner that has lost the bucket keeps its callers for 10 s.** 5b917d7 doubled `ANSWER_DEADLINE` for the sake of slow links, and `./test` runs `chaos` with `--promises-only`, which hid it. It is no matter of luck:
   `chaos --seed 309 --faults bucket-cut --together 0 --duration 60s --clients 60 --threads 2` gave 10.0, 10.1 and 9.2 s.
3. **The scene `backlog` did not end.** With the default `--duration` the link carries 857 kB/s, and some 200 connections shared it evenly. The attacker's 32 MB of uploads timed out, after 45 to 600 s, and began again.
   The others' p99 was 32 s, and some of their transactions were given up. After ten minutes we lifted the limit by hand, so that the last two stages could run. Earlier runs had `--duration 7s` or `8s`, and so four times the link.
   We do not know whether older builds fared better.
4. **Beside the generated statements, a node held 502 MiB beyond its ledger,** of 384 allowed. Each node had three threads. With `--attacks` and no names it was 454 MiB, so the scene before is not the cause.
   With `--node-threads 2` as well it was 328. So it seems to be each thread's plans and schemas, which neither the ledger nor the bar counts.

By hand, about 150 statements attacked MERGE, writes through views, deferrable and exclusion constraints, and the new functions. No node died and no row was wrong. Two errors are:
dropping a type with CASCADE, under a deferred duplicate in a column of that type, fails COMMIT with XX001 where PostgreSQL commits. And a deferred duplicate in a table with ON COMMIT DROP gives 55006 for 23505.

By reading only: two snapshots that are stuck count as late for ever, and then no other begins on that node until it needs the memory. And a probe whose node is killed stays in the bucket.

| Changed test | As strict, and can it fail? |
|---|---|
| `an_isolated_owner_cannot_list_its_peers`, `an_owner_is_slow_while_two_nodes_vanish` | New. Each fails in 40 seeds of 40 with its rule taken out, and in none with it |
| ffd5073, `Fault::Disconnected` | Yes. The stand-ins now say what the real client says. `a_lost_reply_has_written` still demands one exact fault, and the stored object |
| 7fe028a, `cancels.rs` | Stricter: our own COPY is cancelled at once again |
| 7b13fb9 and 7fe028a, `judge-between-stalls` | Yes. It is the same mistake, in the rule's new words |
| 16bdd22, a staged COPY whose owner dies | New, and by reading it fails on a torn, doubled or lost load. It does not demand that a kill lands before the COPY ends, and has no reader meanwhile. `restore.py` has readers |
| `mutated_objects` | Yes. It learnt to unpack Zstandard. It packs its forgeries with LZ4, so only a unit test forges a Zstandard frame |
| Refusals that became features | Yes. Four were replaced by a neighbour that is still refused, and `DELETE` from a view is now compared with PostgreSQL |
| d0f8739, the test of `verify` | Yes. A probe holds no data, so it is no victim to damage. Every kind of object must still be found, and `verify` must still accept the bucket with the probe in it |

## After an earlier round of fixes, on 6873659

Each seed ran once. **The audit passes whole, but not behind a finite bucket.** No run lost, doubled or tore a commit, or gave a stale answer.

| `audit/run.py` | Committed | Load | Result |
|---|---:|---:|---|
| `--seed 201` | 68,689 | 24 | Holds. The slowest recovery took 17.0 s, and the slowest refusal under overload 4.1 s |
| `--gray --seed 202 -- --threads 2` | 48,782 | 22 | Holds |
| `--bystanders --seed 203` | 27,437 | 32 | Holds |
| `--mass-death --seed 204 -- --threads 2` | 42,747 | 42 | Holds |
| `--seed 205 --bucket-flags='--bandwidth 20MB --request-limit 2000 --connection-limit 500' -- --collect-eagerly` | 66,674 | 45 | **`conflict` fails 9 times** |

`isolation.py` told nothing apart on 463 routes, and `succession.py --seed 206` saw no leak in 94 handovers.

**The failure.** Before any fault, 20 transactions that crossed one database got 40001 at the same instant, saying that a node had lost its lease. None had. By reading, a rewind marks
an entry that waits behind an upload as never sent, and `Participant::await_durable` takes that for a fence. So the payment is refused where it should run again. Nothing of them committed.

| While this lasts | Longest outage, of 20 s allowed | In three earlier runs, at loads of 24 to 175 |
|---|---:|---:|
| 3.5 s is added to one node's bucket requests | 11.6 s | 11.6-13.2 |
| One node's page uploads are reset; are lost | 12.0 s; 12.2 s | 11.1-12.3 |
| A 3 s stall, and later a lost upload; a lost download | 3.1 s; 1.7 s | 1.6-4.2 |
| A blip under four writers of 8 MB, counting the blip | 8.6 s, with 2.3 s | 9.6-16.6, with 4.9 to 6.6 s |
| Nine nodes split five to four | 8.0 s | 8.9-9.4 |

| The victim | Bystanders' longest stall, of 1 s allowed: killed, paused, cut off | Its own databases' outage |
|---|---|---|
| None | 0.25 s | |
| The sequencer | 0.28, 0.69, 0.76 s | 2.2, 16.5, 17.4 s |
| The roles' owner | 0.52, 0.80, 0.56 s | 2.4, 16.2, 15.2 s |

In two earlier runs the longest stall was 0.83 s.

One more fix came while these ran. On 8317f43, `--seed 207` holds whole (73,350 committed, the slowest recovery 18.1 s, the slowest refusal 4.4 s, load 33), and so does
`--gray --seed 208 -- --threads 2` (the longest outage 12.2 s, load 38). The other three were not repeated.

## The new promises

| # | Promise | Check |
|---|---|---|
| 39 | While clocks run, a leased read keeps promises 2 to 4, on an owner that is paused, cut off or wrongly taken for dead | `stale`, `order` |
| 40 | An interactive transaction's reads of several databases are of one moment, even if it never commits | `order`, `answer` |
| 41 | Nodes that all restart on old disks, or on copies of one disk and so with one id, answer nothing stale | `stale`, `recovery` |
| 42 | While a gray failure lasts, no database is out for over 20 s | `outage`, with `--gray` |
| 43 | When the sequencer or the roles' owner fails, a merchant's transaction that touches none of its databases stalls for at most 1 s | `stall`, with `--bystanders` |
| 44 | A database's name, or a role's, can go to another merchant at once | `succession.py` |
| 45 | No name of two or three parts reaches another merchant, from either kind of connection | `isolation.py` |

For 42 and 43, about 60 *watchers* on the healthy nodes each send one small read, write or payment after another, beside the usual clients. None is `postgres`, and all
log in before the fault. A wait runs from a watcher's first try until one commits. Each fault must be seen to strike, and all the other checks apply too.

No check was loosened. One was too kind: a single fault could fall on a node that had just been replaced and owned nothing, so that "a pause past the lease" took
0.2 s and tested nothing. The victim must now own a database.

The new checks can fail. A build whose successors do not wait for a read lease gave 12 stale reads in three takeovers, and the real one none. With rights
by name, `succession.py --doctor` sees 882 leaks in 20 s. `--doctor` forges an outage, a stall and a fault that missed, and all its 45 other forgeries were caught too.

Not checked: a clock that stops under a leased read, the 4 s and 30 s bounds on a revoke, new logins while the roles are out (they are refused), limits, and month-end's load.

## What it found on the way

| Build | Run | Committed | Load | Failed |
|---|---|---:|---:|---|
| 5f7d509 | `--seed 103` | 73,672 | 50 | `session` 9 times, `conflict` 1, `overload` 7 |
| 5f7d509 | `--bystanders --seed 101` | 26,874 | 23 | Only by a mistake in the new mode |
| 5f7d509 | `--gray --seed 102 -- --threads 2` | 46,700 | 42 | `session` 4, and three mistakes in the new mode |
| 4378676 | `--gray --seed 105 -- --threads 2` | 47,850 | 111 | None |
| 4378676 | `--mass-death --seed 106 -- --threads 2` | 24,666 | 111 | `conflict` 15 |
| 4378676 | `--seed 107`, at 20 MB/s, 2,000 requests a second and 500 connections, `-- --collect-eagerly` | 65,391 | 67 | `overload` 5 |
| 33b3bd2 | `--mass-death --seed 108 -- --threads 2` | 34,633 | 86 | None |
| b40ac0a | `--seed 109` | 74,522 | 52 | `overload` 79 |
| e8f6161 | `--bystanders --seed 110` | 27,805 | 97 | None |
| 71c6dad | `--gray --seed 112 -- --threads 2` | 46,093 | 123 | None |
| 71c6dad | `--seed 113`, finite and eager as 107 | 62,057 | 107 | `overload` 99 |

Nothing was lost, doubled, torn or stale. The new mode's mistakes were a read that was marked as having no rows, a table that the last read did not expect,
and watchers that were stopped before they had tried once during a short fault.

1. **`session`, and the one `conflict`,** were [cancellations](bugs-found.md#cancellations-again).
2. **`overload`:** about one refusal in a hundred took 6 to 12 s, against our limit of 5. A slow write that had lost its race waited for a second thread, and was then refused.
   After c1f0cb9 mended that, three more paths showed, all when a database changes owner under the flood: a retry began its patience afresh, a cold shard's
   first thread had a patience of 10 s, and a write that went back to rehearse was refused although it had run. 14651d0 and 548cfba mended those.
3. **`conflict` with mass deaths came before any fault.** 300 clients paid among 12 equally busy databases, and commits swung between 790 and 10 a second. Counting the
   ends of attempts showed 45 to 60 deadlocks a second. When shards straddle a class of heat, queued payments carry different orders, and each deadlock idled every lock
   for its 30 ms of grace. Our first guess, that those who gave up went on to lock out of order, was wrong: hardly any did. [74e25fb mended it](lock-order.md#wide-payments-among-equals-jammed).

## Attacks on the last fixes of wrong answers

Each was tried by hand on real processes, beside PostgreSQL 15 where it has an answer.

| Fix | Tried | Result |
|---|---|---|
| Volatile calls | 92 further shapes that store rows | One stored wrong rows, in a recursive term, and is now refused. In one, [PostgreSQL takes two calls for one](volatile-calls.md#what-still-differs). Three leave other gaps in the sequence |
| A grant is for one database | `succession.py`: 60 handovers under faults, 141 requests overtaken by one | Nothing crossed. Nor did any of 28 statements let a reader write |
| `pg_database`, `USING`, repeated options of COPY | 25 statements | As PostgreSQL, or refused |
| Cancellations | 900 random conversations with a slow statement | Only the documented differences. By hand, a late BEGIN was lost if its COMMIT came with it, which is fixed |
| `verify` after an unfinished upload | A new, recreated, replaced or existing database, two at once, and the name then used | Accepted in all 8 |

`finish` still searches our own SQL for a callback's name, to set `Sql::draws`. That is sound: SQLite cannot make the call unless the text names it, and a false match only loads the counters.

## Attacks on the new SQL

| What | Tried | Result |
|---|---|---|
| Reaching another merchant | `isolation.py`, now 463 routes, with schemas, types, functions, temporary tables, cursors and advisory locks. By hand, six merchants with one schema, who share plans | Nothing crossed |
| Schemas, enums, domains, `citext`, functions, composite types, `currval`, `LIKE`, grouping sets | About 450 requests beside PostgreSQL | Three gave other rows, and are now refused: a new overload changed a stored default, `GROUP BY DISTINCT` kept its duplicates, and a subquery drew once for each grouping set |
| `COPY TO` in slices | 56 tables with 14 types of key. The table updated, or its database dropped and made again, in mid-dump | One snapshot, or 42501 |
| Advisory locks | 24 clients guard six counters for 110 s, under the storm's faults of nodes | None of 847 numbers was given twice |
| Builds that spill | About 40 builds in 80 MB beside payments, some failing, timed out, or with every node killed and wiped | The sums never changed, and `verify` accepted the bucket |

As in PostgreSQL, a merchant's function runs with its caller's session. If the administrator sends an INSERT that itself reads `pg_roles` or `current_setting`,
a default of that table can store what those show. An argument that a function's body never uses is not evaluated, so its error is not raised.

## Changed tests, read again

| Change | As strict, and can it fail? |
|---|---|
| The four tightenings of 6840b59 | Yes. Each excuses less than before. `isolation.py` fails on a fifth of its routes with one grant too many |
| `a_write_behind_a_cancelled_begin_does_not_commit_alone` | Yes. It fails when the two rules that it is about are taken out |
| The grammar of volatile calls, less three forms | Yes: PostgreSQL has no one answer to those. But the test let one statement in 8 be refused, where one in 125 is. **It now allows one in 50** |
| Deliberate mistakes in a subprocess, and `damage.rs` | Yes. A panic still does not count, the seed must pass without the mistake, and each of the three tests must fail by its own assertion. The 15 names that went were renamed, or went with their rule |
| `mutated_objects` | Yes. It only learnt to read a new kind of key |
| `a_node_resolves_a_grant_once` | Yes. It still counts every call, now for two grants |
| `the_owner_dies_during_an_upload` | Yes. It keeps its read, and adds a transaction that runs on the tip |
| 16 positions in flight, not 64 | Yes. The log's window allows no more |
| b5a35a5, `memory.rs` | Yes. It forces the replay that the test is about |
| 70b283e, `observing.rs` | Yes. It demands one exact cause, as before. No test now reads the words of the old cause, but paused owners are still replaced by it |
| bbe2bc5, `a_successor_collects_what_it_replayed` | Yes. It sets the size that used to be the default, and no assertion changed |
| `wide_payments_among_equals_do_not_jam`, 300 payments in each two seconds | A new story. It allows no refusal, the jam gave 10 to 50 a second, and the mistake `wait-out-deadlock` is its proof of failing |
| a5b3655, `a_participant_cannot_read_a_term` | Stricter: the same bar, and far more seeds reach the race. 1efd2e8 deletes a unit test with its function |
| b40ac0a, `chaos --hostile` | Stricter: more attacks, the failures of every stage count, and a takeover has 20 s |
| 5b779d6 and 446291e, names in three parts | Yes. `no_route_leads_to_another_database` now runs from both kinds of connection |
| c26112a and 5d7b2fd | A new story with a mistake of its own. Every story still runs the same seeds, and a failure on any thread fails the test |
| b078025, a COPY's cancellation | Yes. It waits 100 ms so that PostgreSQL has one answer, and no assertion changed |
| d307bfe, 319fd61 and c58a93b, stories steered again | Stricter, by reading: no checker changed, and each aims at the same race or a new one. No story of `rewinds.rs` now aborts by a deadline, which is left to the storms |
