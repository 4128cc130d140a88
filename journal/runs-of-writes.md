# One SQLite transaction for a run of writes would not pay

Kind: decision. Area: speed. Status: current.

[Local tuning](hiding-cache-misses.md) had gained nothing, and pages were a fifth of a profile with mostly writes. Two changes of shape could save some of that: a mutable tip with undo records, and one SQLite transaction for a run of writes.
Both save only work that is done once for each commit. So we bounded them with a trial in the engine alone, which ran several invoices as one transaction with one delta.
It is the commit "Try one SQLite transaction for a run of writes, in the engine alone", and the next takes it out.

| Invoices in each | Median µs for each, in three runs |
|---|---|
| 1 | 19.4, 30.2, 30.9 |
| 4 | 13.3, 21.2, 22.4 |
| 16 | 11.3, 19.3, 20.0 |

These are of a `quick` build, and ran at the same time on one core. The trial flatters, since real writes would need a savepoint and a stamp each.

That is 8 to 11 µs of a write, or under 4% of month-end's 150 µs, where half of the transactions write and few runs could form. One database at 23,000 tx/s has 87 µs for each write, so it could gain an eighth, and the goal is twice as much.
**We built neither.** The trial's one database was in the processor's cache, so a mutable tip might save more on cold ones than this shows.

## Other statements

The servers' processor time in µs for the `ledger` statements of `workloads.sql`, prepared, on 16 connections of libpq, without TLS or a merchant's role. Each is the least of three alternate runs on a busy machine.
PostgreSQL did not flush its log, and our bucket had no delay. The builds differ in their profiles, so only the two `quick` ones compare with each other.

| | 83518944, dev | 3140871a, release | 3140871a, `quick` | With [cheaper calls](reports-of-other-shapes.md#calls), `quick` | PostgreSQL 15 |
|---|---:|---:|---:|---:|---:|
| A `numeric` debit | 87 | 31 | 53 | 52 | 107 |
| An upsert | 94 | 38 | 59 | 50 | 79 |
| Inserting a wide row | 155 | 63 | 98 | 104 | 156 |
| Updating one | 81 | 29 | 53 | 45 | 89 |
| A join of 20 rows | 159 | 67 | 86 | 82 | 118 |
| `jsonb_set` | 79 | 29 | 48 | 61 | 96 |
| A result of 2,000 wide rows | 22,673 | 4,332 | 6,202 | 5,253 | 5,560 |
| `numeric` sums of 2,000 rows | 11,338 | 2,193 | 2,815 | 2,760 | 1,184 |
| A `jsonb` search of 2,000 rows | 17,262 | 2,397 | 3,572 | 2,908 | 1,343 |

The last two stay the worst. Both types are stored as text, and are read again at each call. The search takes no fewer instructions than before, so its gain here may be noise.
