# A check of import, partitions, procedures and the scheduler

Kind: check. Area: testing. Status: done.

A reader who wrote none of it tried to break what came after 7aed8a29, on 8 January 2027. All builds were dev builds. The runs on cfd180f3 shared six cores, at a low priority,
with the whole test suite and with each other, at a load of up to 157. So the times say little.

## Runs under faults

*Handovers* is an outside program. Thirty clients keep transactions open, with row locks, savepoints, and deferred triggers that notify, while a node restarts every few seconds.
It checks each payment, snapshot and invoice number, and all that a listener heard. It and the probes have no fixed seed.

| Run | Build | Result |
|---|---|---|
| `audit/run.py`, seed 9302 | cfd180f3 | **Failed,** and was not run again. Under overload one refusal took 7.0 s, of 5, and said that a change of owner was under way. We did not find the cause. Its other 22 checks hold: 87,309 transactions |
| The recorder of [PROMISES.md](../audit/PROMISES.md), seed 270011 | cfd180f3 | **Failed,** only because it does not know 40P01, which 41 updates got. It pays in any order. All else holds: 2,254 commits, 16 faults |
| The same, seed 9301, with overlapping faults and a retention of 10 s | 2d9486e8 | **Failed** likewise, 33 times. All else holds: 2,569 commits, 34 faults. One database took no write for 30.9 s, while several faults overlapped, two restarts of every node among them |
| Handovers, by SIGTERM, five runs | Up to cfd180f3 | Holds. The listener missed nothing, and code that locks first got no 40001. On 38f392ba one transaction that locked nothing got 40001, for a node that could not be reached. On 74dc8b4f two whole ones got 40003 |
| The same with kills and pauses, three runs | Up to cfd180f3 | Holds. The listener's connection ended, so it may have missed some. It heard none twice, out of order or uncommitted |
| Procedures that commit or use two databases, under six faults, twice | Up to cfd180f3 | Holds. None ran twice, and none that got 40001 left a row |
| `import --follow`, as a role that is no superuser, while it and nodes are killed and a paused rival wakes, twice | Up to 74dc8b4f | Holds. None of 1,083 sums was torn, and every row arrived |
| 8,003 databases on a node that keeps about 4,900 open: changes, drops, three backups, a restart and a restore | 2d9486e8 | Holds |
| Buckets and backups of formats 9, 10 and 11: changes, purges, copies, the past and a restore | 2d9486e8; format 9 on 74dc8b4f too | Holds |

Not run: `--mass-death`, `--gray`, `--bystanders`, `past.py`, `restore.py`, `succession.py`, `isolation.py`, a database large enough for a warm successor, a search of the bucket for erased bytes, and `check-bucket` on a faulty bucket.

## What was found

| Finding | Now |
|---|---|
| `VALIDATE CONSTRAINT` called a foreign key valid, though an orphan had moved behind its scan by a change of primary key | Fixed in af1fa1ce |
| A procedure of `postgres` paid by its old body after a new one, or its `DROP`, had been acknowledged at another node | Fixed in aa22c9c3 |
| A merchant could notify a listener of `"other.channel"` | Fixed in d8c5e7f5 |
| `import --follow` left materialized views stale, and announced a cutover after a column was rewritten | [Fixed](bug-import-missed-changes-without-rows.md) by this reader, so nobody else has checked that |
| Deleting duplicates by `a.ctid > b.ctid` could delete the first row, where PostgreSQL deletes the later | Refused since 219027f6 |
| `LOCK` of a partition did not stop `FOR UPDATE` of its rows | Fixed in aa22c9c3 |
| The unseen remains of `CREATE INDEX CONCURRENTLY ON t ((100 / v))` fail a write of 0, after the client's node has died, or in a copy made meanwhile | Open |
| `a BETWEEN SYMMETRIC -1 AND 1` gets 42703 | Open |
| The log of slow statements shows a value that has no quotes, as in `SET app.key = word` | Open |

Nothing else differed from PostgreSQL, but for refusals, in about 2,600 generated queries of partitions, 4,500 dates, and scripts of triggers, procedures and changes of type.
Of 1,500 generated COPYs, eight that had two faults named the other one. Fourteen races of writes or definitions with a concurrent index or validation found only what is above.

## Second reading

We read the changes to existing tests, stories, models, mistakes and known differences from 5f3cbdc8 to cfd180f3. All are as strict as before, except these.

| Change | Judgment |
|---|---|
| Known differences grew from 224 lines to 317 | Looser. Nearly all are lines that partitions made reachable, and each has a reason. In 35 we take what PostgreSQL refuses, or see the result |
| `answers/locking.rs` sends `NOWAIT` for `SKIP LOCKED` once a claimed row may have been given back | Looser: it steers round a documented difference. A test in `row_locks.rs` pins our answer |
| One line each of `stored.sql` and `triggers.sql` may now be refused | Looser, as the product is: both are documented refusals |
| The tests of erasure ask for `VACUUM FULL` | Looser, as the promise is: without it a purge now waits a day. A new test covers that |
| `operations/backup.rs` changes a database before it damages it | Looser, as the product is: a backup no longer finds damage in an unchanged database |
| `definitions.txt` lost a refused `RENAME` | Accepted, though nothing took its place in that file |
| `a_stand_in_hands_its_payment_back` cuts a link, and no longer pauses the owner | Accepted: the pause had the owner replaced, so no seed reached the race |
| `no_stall_follows_a_cut_of_the_last_owner` no longer times a login | Accepted: its limit went from 2 s to 0.5 s |
| Three mistakes have other stories or tests | Accepted: their edits are the same |
| New: `a_revoke_reaches_nodes_that_are_all_cut_apart` | Weaker than its sibling, which stays. It discards any outcome if the roles' owner was fenced at any time, so nothing checks the 30 s that it allows. Both take any error for a refusal |
| New: `each_payment_arrives_whole_and_once_whatever_is_killed` | Sound, with a gap. It adds the balances up only once a resumed load has caught up, and before that a payment can be seen torn. The manual says so |
