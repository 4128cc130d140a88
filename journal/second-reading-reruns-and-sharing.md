# A second reading of reruns, and of how a node is shared

Kind: check. Area: testing. Status: done.

Two bugs came of it: [a rerun waited behind its own waiters](bug-a-rerun-waited-behind-its-own-waiters.md), and [a debtor paid twice](bug-a-debtor-paid-twice.md). Nothing was applied twice or reported wrongly.

## The tests that were changed

| Test | As strict as before? |
|---|---|
| Seats (`door.rs`) | Stricter. It asked only that the platform get in. Now it counts what each role gets, and the sessions that survive |
| The pool (`sharing.rs`) | Stricter. The same request must be granted, and now also at the right tenant's expense and within the overdraft |
| The audit log (`surroundings.rs`) | Yes. It looks in the bucket, since no fix could get a line into a full pipe, and adds a full disk and the login's line |
| Cold lookups (`costs.rs`) | Yes. Only its name and its expected failure went |
| A lock after a write (`sessions.rs`) | Yes, the same way. It does not count the writes, which `no_rerun_pays_twice` does |
| A lone COPY (`sessions.rs`) | Stricter. It tries again after 40001, but not after 54000, and now checks the count and the total, which a doubled COPY would miss |
| Types from a transaction's own definition (`connections.rs`) | Stricter: exact replies, and a commit |
| A late vote, and a `setval` in a silent bucket (now stories) | Stricter. The payment must commit, where a prompt refusal used to do. The `setval` has four forms, and any refusal counts |
| The model of sessions, and two deliberate mistakes | Yes. The model has one more fault, and each mistake drops the same rule |

The two new tests of floods only ask that enough time passes. A slow machine cannot fail them, but could pass them without their fixes.

## What held, with real processes

- **Reruns.** Fifteen clients paid from one busy row on three nodes, with up to three transactions in a query or a pipeline, and two in five across databases. Between the halves went locks of both kinds, cursors WITH HOLD,
  savepoints, `setval`, `currval`, a sequence read as a table, temporary tables, PREPARE, new labels, definitions in the other database, the past, signals and 3 MB of rows. Each key was there once or not at all, as its client was told and
  with the balance that it was shown. No conflict reached a client. The same held while nodes were paused and killed.
- **Seats.** Forty-eight clients fought over 40 seats, with cancel requests and short statement timeouts. Of some 6,600 payments each was there as its client was told. In the run that counted them, none of the 174 whose connection just closed had committed.
  The platform and the small merchant lost no session.
- **A lone COPY** of 300 MB, beside a reader and a writer: no row after a duplicate at its end, and otherwise all 3,000, with the right count and distinct serials, after a restart too.
- **The audit log on a full disk.** A change took 0.2 to 0.4 s, and a write no longer than usual. `backup`, `verify`, `status` and a restart were not disturbed.

## What held, by reading

- The platform has no bound on its transactions under way, and a place is given back however its call ends.
- A lookup that finds no room counts its misses all the same, and holds its pages from the thirteenth on. So it ends.

## Left as it is

- A pool knows a tenant by its name. So a role shares with the platform's work on a database of the same name, as it always has, and can now lose its sessions for that work while the pool stays overdrawn. [Since fixed](bug-a-role-paid-for-a-database-of-its-name.md).
- A login takes a merchant's seat before its own `CONNECTION LIMIT` is checked. If it is then refused, the seat stays free for the next. [Since fixed](bug-two-roles-took-every-seat.md).
- A transaction that runs again is counted again in `pg_stat_statements`, and repeats its `attempt` lines in the audit log.
