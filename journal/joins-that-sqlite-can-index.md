# Joins in a form that SQLite can index

Kind: decision. Area: sql. Status: current.

## The problem

Where PostgreSQL hashes one side of a join, SQLite builds a temporary index, but only on a plain column, and never for a RIGHT or FULL
join or a table inside a correlated subquery. Ordinary reports compared every row with every other, and took over 30 s.

## Options

A hash join of our own would need a planner of our own. Instead `bind/joins.rs` rewrites those shapes into ones that SQLite does index,
without changing which rows match. It acts only when a statement is planned, and only on joins that no index serves.

## Measured

100,000 invoices, in memory, in milliseconds. Each figure is the best of five runs on a busy machine, where single runs were up to nine
times slower. The command is at the top of `crates/bucketbound/tests/answers/reports.rs`.

| Shape | Ours | PostgreSQL 15 | Ratio |
|---|---|---|---|
| A join on expressions | 161.6 | 91.9 | 1.8 |
| A left join on an expression | 149.5 | 58.2 | 2.6 |
| A daily report | 185.9 | 49.5 | 3.8 |
| A daily report by date_trunc | 145.7 | 50.5 | 2.9 |
| NOT EXISTS | 52.9 | 26.7 | 2.0 |
| EXISTS | 81.3 | 34.0 | 2.4 |
| A right join | 35.4 | 29.0 | 1.2 |
| A full join | 127.5 | 31.8 | 4.0 |
| A full join of subqueries | 435.6 | 138.1 | 3.2 |
| A key inside OR | 40.6 | 34.0 | 1.2 |
| A left join to a grouped view | 1.9 | 0.1 | 19.0 |
| GROUP BY numeric | 32.0 | 21.0 | 1.5 |
| An update joined on an expression | 63.8 | 49.1 | 1.3 |
| A large delete | 70.4 | 42.6 | 1.7 |

All are within the bar of five times but the grouped view, which took 1.4 s before.
