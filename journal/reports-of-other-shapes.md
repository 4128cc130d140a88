# Reports of shapes that we had not tried

Kind: decision. Area: sql. Status: current.

The first [75 reports](statistics-that-gather-themselves.md) had been tuned for. So we wrote 38 more for `answers/reports.sql`, and 79 throwaway queries that were meant to find bad plans. Every answer was PostgreSQL's.

The figures are ratios of the servers' processor time, for 20,000 invoices, against PostgreSQL 15 without parallel workers. The load average was 60 to 130.
**One report's ratio could differ threefold between runs,** even with both servers on one core in turn. The first column is of a dev build and the second of a `quick` one, so only large changes mean anything.

| Shape | Why | Before | After |
|---|---|---:|---:|
| `FULL JOIN` with a condition on both sides, beside its equality | No temporary index. It is now a left join and the rows that this lacks | Over 985 | 4.9 |
| `IN (subquery)` for two keys of one index | SQLite looked up every pair. The second is now only tested | 146, 752 | Under 3.5 |
| `NOT EXISTS` over a join | Its tables joined each other well, but the first was scanned for each outer row | 386 | 6.4 |
| `(a, b) IN (subquery)` as a value | To tell false from NULL, it compared each row with each | 61 | 4.3 |
| `max(a) - min(a)` | Only bare calls looked at an index's ends | 22 | Under 3.5 |
| A subquery among the outputs, under `ORDER BY ... DESC LIMIT` | It ran for every row that was among the best so far | 5.1 | Under 3.5 |

Our first `FULL JOIN` matched no pairs, and gave the report's count all the same. The written cases caught it. Our first `NOT EXISTS` hid the other table's primary key, and the test that counts steps caught that.

## Calls

Half of many reports' time is in calls from SQLite to our functions, at about 135 ns each on that machine. These were built together, so **none has a figure by itself:**

- Arithmetic on integers skips making values, and collations get bytes, where rusqlite checked them for UTF-8 at each comparison.
- A statement keeps the arrays, intervals and ranges that it parsed last, and a thread its JSON paths.
- Quotients of up to 38 digits skip long arithmetic, and plain items of arrays are not copied.
- A long run keeps the blocks that it frees, as serving threads do.

Between `quick` builds, five integer operators for each row went from 9.2 times PostgreSQL's time to 5.0, floats from 10.2 to 7.3, and JSON paths from 7.4 to 5.0. The small transactions of `workloads.sql` take the same instructions within 3.2%.

## Where it stands

Of the 113 reports that we timed, the median is 1.9 at both sizes. These took 5 times as long or more, as the least of four runs and of two:

| Invoices | |
|---|---|
| 20,000 | A cube over a join, 5.0 and again 5.2. The day's rate by a join, 6.3 and again 2.1. Gaps in invoice numbers, 5.2 and 3.4. Usage within subscriptions, 5.0 and 3.4 |
| 100,000, without the moving maximum | A cube over a join, 9.7. The keys of `jsonb`, 5.6. Statistics of amounts, 5.2 |

A release build took 0.67 to 0.78 of a `quick` one's time on [three scans](runs-of-writes.md#other-statements). We did not time the reports with one.

| Not mended | Ratio | Why not |
|---|---:|---|
| `CUBE` | 5 to 10 | Each set reads the tables again. Adding up partial sums would change their types, and floats' last digits |
| `WHERE status = 'paid' ORDER BY issued DESC LIMIT 10`, with an index on each | 26 | The other plan scans the whole table for a rare status, and we do not know which are rare |
| `row_number() <= 10` over an index's order | 43 | SQLite numbers every row |
| `EXCEPT ALL`; a join on `= ANY` of a column; a left join that nothing reads | 5.5 to 6.8 | Not tried |
