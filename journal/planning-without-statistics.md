# Planning without statistics

Kind: decision. Area: sql. Status: current.

**Problem.** `bench` has one simple schema. We timed about 150 other shapes of statement on tables of 100,000 rows, a hundred to a
request, on `bucketbound dev --nodes 1 --latency 0-0ms`. Most took 20 to 150 µs. These read the whole table, or a third of it:

| Measured, µs | Before | After | Cause |
|---|---|---|---|
| `status = 'paid' AND customer = ...`, with an index on each | 25,011 | 27 | SQLite takes every equality to leave ten rows |
| `status = 'open' AND due < ... ORDER BY due LIMIT 10`, with a partial index | 25,884 | 36 | The same, and `'open'` had been lifted out of sight |
| `min(due) WHERE status = 'open'` | 22,836 | 9 | The same |
| `name LIKE 'name123%'` | 28,446 | 26 | The pattern is a call back into us |
| `max(balance)`, a `numeric(14, 2)` | 26,749 | 9 | So was the aggregate |
| `status = 'open' AND due < now() ...`, where `due` is a date | 40,059 | 73 | The column is cast |

That script was thrown away. The tests keep its findings, and count steps, not time: `cargo test -p sql --test engine index`.

## Telling SQLite

Real statistics would tie a plan to one database's data, and so end the sharing of prepared statements between databases. We guess
from the schema instead: a column is a *category* if it is boolean, is checked against a list, is text with a constant default, or is
called `status`, `kind` or the like.

- *`likelihood()` on each equality with a category.* Set aside after reading SQLite's planner: it replaces the estimate for that one key,
  and the next key then narrows it by only a tenth. An index on `(status, customer)` would look useless.
- **Made-up rows in `sqlite_stat1`,** written with each change of schema. They are part of the image, so every node plans alike, and only
  indexes that begin with a category get one. A value of a category is a 32nd of the table. That loses to any other equality and to a range with
  two ends, and beats a range with one, so `status = 'open' AND id > 7 ORDER BY id` keeps its index.

We got one thing wrong. SQLite takes a subquery to give 25 rows, so `status = ANY ($1)` became 25 32nds of the table, and went from 16 µs to
3,004. There `likelihood()` is the right tool.

## Constants in indexes

SQLite uses a partial index only for a query that spells its predicate out, and we lift every literal. Planning again for each value
would cost the most where values vary most. So a plan notes *which of the index's constants* an argument is, if any, and is shared by all
other values. That covers a driver's text parameters too. It also mended a fault: a plan made for `data ->> 'a'` used to be taken for
`data ->> 'k'`, which has an index.

A pattern is treated likewise, by whether it begins with a wildcard. If not, a range of the bare column goes beside the condition, as one does
for a date that is compared with an instant. Outside UTC that range is a day too wide, and the condition itself still decides.

`DATE '...'` and its kin are now lifted too. A query with two of them went from 79 µs to 22.

## A second application

[examples/invoicing](../examples/invoicing) has uuid keys, numeric money, identity columns, foreign keys, upserts and 2 KB of jsonb, in 1,000
databases. On `bucketbound dev --nodes 2`, after `load.sh`: `pgbench -n -c 100 -j 2 -T 8 -f SCRIPT`. Measured once each, on ten cores that
had other work, so differences under a fifth mean nothing.

| Script | Mean latency, ms | Nodes' CPU for each, µs | |
|---|---|---|---|
| `read.sql` | 123, then 70 | 4,622, then 296 | This entry |
| `pay.sql` | 222, then 138 | 1,063, then 641 | This entry, and [savepoints](needless-round-trips.md) |
| `orm.sql` | 427, then 160 | 1,866, then 1,425 | [Sequences](needless-round-trips.md) |
| `invoice.sql` | 71, then 70 | 570, then 519 | |

After that, `perf` showed no function above 7% for reads, invoices or inserts of many rows. Inserts whose number of rows varied cost 33 to 37 µs
a row, against 20 to 39 for a fixed number, so we left them alone.

## Still slow

- `max` of a `numeric` without a scale scans, since SQLite would choose another spelling among equal values.
