# Statistics that gather themselves, and 75 reports

Kind: decision. Area: sql. Status: current.

Nobody runs ANALYZE on 40,000 databases. So it is now a part of a statement that builds an index, and of a write with a chance of one in 4,096 for each of its rows. The statement's seed decides, so a replay does the same.

| Not built | Why |
|---|---|
| When the database doubles | Every payment at that moment would do it, on the largest merchant too |
| In the background, after a long read | Plans, and so the order of rows, would change at a moment that the clock picks |
| Keep them outside the database | Two nodes would plan a replay differently |

A column with one value is said to leave half of the rows. That loses to any range, and still beats a scan when another value is asked for. A boolean, an enum or a status is never taken so: a queue is all `done`, and is asked for `pending`.

## The reports

`answers/reports.sql` has 75, and the command is at the top of `reports.rs`. Every answer is PostgreSQL's. These plans were wrong, and took 10 to 90 times as long as its:

| Shape | Now |
|---|---|
| An index with one value, beside a range or an order | The statistics. For an order the equality is hidden, since SQLite prefers any equality |
| A join on a key and on a column of few values | A temporary index on the key |
| `min` and `max` together | A subquery for each |
| `EXISTS`, where an index finds the subquery's rows by a constant | An `IN`, with which SQLite can begin |

The load average was 80, so the clock was useless. A throwaway script compared the servers' processor time instead, the least of three runs, for a `quick` build and PostgreSQL 15 without parallel workers. It left out the DELETE.

| Invoices | Median ratio | Five or more |
|---|---:|---|
| 20,000 | 1.9 | Customers with an overdue invoice, 10.2; revenue by tag, 5.2 |
| 100,000 | 1.7 | Customers with an overdue invoice, 7.1; days to pay, 5.0 |

At the larger size, three more were starved until their timeout of 4 s, and took 2.3 to 4.2 times as long in an earlier run. The overdue report kept its `EXISTS` beside the `IN`. It no longer does, and was not timed again.
By the clock, a report that PostgreSQL answers in under a millisecond can take many times as long here, since every answer waits for the log.
