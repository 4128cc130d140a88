# A check of groups, the judge, row locks and stored code

Kind: check. Area: testing. Status: done.

A reader who wrote none of it tried to break what came after 83518944, on 8 January 2027. All builds were dev builds, and the load average was 30 to 250 on 32 cores. So the times say little.
Most builds were of a commit shortly before its last rebase, and *near* marks those.

## Runs under faults

The *function recorder* is an outside program. Its 32 clients pay through PL/pgSQL, `CALL`, `DO`, a trigger, savepoints, `FOR UPDATE` and plain updates, with no key that could hide a double.
It checks each leg, each answer and one order in real time. It caught payments that we doubled and tore on purpose. *Churn* creates, writes, drops and lists 120 names that share six groups.

| Run | Seed | Build | Result |
|---|---|---|---|
| Function recorder | 7101 | Near c59e7062 | **Failed.** Its functions and its call of `verify` were wrong. It also met one 40P01, though all locked in one order. 1de2403a ousts holders that have ended, and no later run met one |
| The same, mended | 7102 | Near c59e7062 | Holds: 1,933 payments, 3 pauses |
| The same | 7103 | Near b059fdd2 | Holds: 4,286 payments, 23 overlapping faults |
| The same | 7110 | 53752add | Holds: 4,423 payments, 21 overlapping faults. No database paused for over 14 s |
| The recorder of [PROMISES.md](../audit/PROMISES.md) | 7104 | Groups on 99a33add | **Failed.** All four nodes panicked in `txn/parking.rs`. That build lacked the fix, 70ed776a |
| The same | 7107 | Near fd8d4765 | **Failed,** only because it does not know 40P01, which it met 25 times. So will any program that retries only 40001. All else holds: 1,780 commits, 23 faults |
| `audit/run.py` | 7106 | Near fd8d4765 | Holds: 92,421 transactions |
| `--gray` | 7105 | Near b059fdd2 | Holds: 12.3 s at most |
| `--bystanders` | 7109 | Near fd8d4765 | **Failed,** and was not run again. Three waits of 1.02 to 1.13 s came before any fault, at a load of 73. Under faults the longest was 0.86 s. Twice the roles had moved before their owner was struck, probably because `settle` does not wait for `pg_access` |
| Churn | 7108 | Near fd8d4765 | Holds: 329 creates, 235 drops, 164 lists, 29 faults |
| One fault in an almost idle cluster | | Near fd8d4765 | A database was back in 2.5 s after a pause or a cut from the bucket, and 0.9 s after a kill. The node's row lock was free as soon. Under the audit's load, pauses and cuts took 3.8 to 4.3 s, of 3 |

Not run: `--mass-death`, `past.py`, `restore.py`, `succession.py`, `isolation.py`, a node that limps, and more than about 120 databases. `--gray` did not run with groups.

## What was found

| Finding | How | Now |
|---|---|---|
| The conversion lost acknowledged commits. An old node that was paused meanwhile, or had no database yet, went on to create databases that no directory named. All 11 were lost | Reading, then real processes | Fixed within fd8d4765. Paused nodes of formats 9 and 11 now refuse, and a new node does not start beside a running one |
| Names filed during a slow handover could outnumber a later lease's revision, and so make the group unreadable | Reading only | Fixed within fd8d4765 |
| `UPDATE t SET v = v + f()`, an upsert and a `MERGE` overwrote what `f` had written | PostgreSQL | Refused since b059fdd2. 23 more routes lose nothing |
| A function's `SET search_path` reached another session's temporary tables | Probe | Fixed within b059fdd2 |
| An `UPDATE` changed rows that its own statement trigger had inserted | PostgreSQL | Refused since b059fdd2 |
| A role that could only insert could lock out every writer | Probe | Fixed in 1de2403a |
| A job that is claimed after another was given back by `ROLLBACK TO` can be worked twice: 1 to 21 of 60 were. Only one commits | Probe | [Fixed](bug-a-job-that-was-given-back-cost-the-next.md) |
| A writing function is called more or less often than in PostgreSQL, under `WITH` and `LIMIT`, or before `ALL (SELECT ...)` | PostgreSQL | Open |
| Four uses of a `BEFORE` trigger that changes its statement's own rows fail on only one of the two | PostgreSQL | Open |

Nothing was found in the carrying of batches or in lanes by reading, nor in `UPDATE` in place. Read-only roles, transactions and moments held on 18 routes through stored code.
Fifty generated transactions of savepoints, handlers and definitions left PostgreSQL's rows, but for wider gaps in sequences. A conversion after a crash under load lost nothing, though its nodes were killed three times as they started.

## Second reading

We read every change to an existing test, story, model, mistake, limit or known difference from c8535ec4 to 5f3cbdc8. All are as strict as before, except these.

| Change | Judgment |
|---|---|
| c59e7062 let the audit take 40P01 for any step of an open transaction | Too wide. A `SELECT` may no longer get it. All 17 in runs 7105 and 7106 came from an `UPDATE`, and the record of 7105 passes again |
| 18e2d771 took the late refusal and the write that waited 20 s out of the known issues | Both are back. The first is cured only where the node is replaced in time. The test of the second replays a seed that any change reshuffles |
| fd8d4765: `a_sealed_log_is_collected_before_its_segment_is_read` no longer expects the collection, and three mistakes lost or changed their stories | Accepted, since a successor now seals before it reads. That story no longer reaches the race in its name |
| fd8d4765: four tests wait until a truncation point names a snapshot before they rely on it | Accepted: until then nobody reads it |
| fab4d300: a known bug needs 200 seeds, not 10 | Accepted. A new test bounds it at 2 s |
| 0258f36d waits for a line of the log | Accepted: the same line, and P65 says that a node does not wait for it |
| e3738754 adds four known differences | Harmless: two oids, a schema that only we had created, and a TOAST table |
| Thirteen more known differences | Eight read a row after its type was altered, one has another type oid, and two are definitions or grants that only we accept. In the two of `triggers` we delete where PostgreSQL gives 27000, as in the open finding above |
| c35f7d96 lists a `FULL JOIN` on an expression, which gives no answer in time, as a known difference | Weaker: a failing test became a listed one. Its author measured it as quadratic on 83518944 too |
