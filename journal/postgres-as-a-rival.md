# PostgreSQL as a rival

Kind: decision. Area: speed. Status: current.

A comparison is worth something only if the rival is at its best, and pays the same price for durability.

## The slow log

`bench --postgres` preloads a ten-line library, compiled on the spot, that turns `fdatasync` (which only
the WAL calls) into a sleep of `--latency` and `fsync` into nothing. PostgreSQL keeps its group commit,
never waits for the real disk, and never checkpoints inside a run. Its writes then have a p50 of about 80 ms
and a p99 of 130-150 ms (measured), because a commit waits out the flush in progress and then its own.
Its reads take 1-2 ms. That is where it wins, and will go on winning.

A slow block device would be more faithful, but needs root. `commit_delay` is not a substitute: it is a
fixed time, and is skipped when few sessions are active.

## What the workload does for it

- Balances are per customer, and customers are sized by their merchant's share. PostgreSQL holds a row's lock
  through the flush, so one balance per merchant would cap the busiest merchant at about 20 payments a
  second (modelled). That case is measured apart, as `--fee`.
- The legs of a payment go in account order, so it never waits for the deadlock detector.

## How many schemas

Each PostgreSQL process caches the catalog for itself, so many schemas cost it processor time. Measured on a
busy machine, at 4,000 tx/s, with `bench --postgres --isolation repeatable-read --customers 200000 --rate 4000
--connections 400 --duration 6 --warm-up 6`:

| `--merchants` | `--style text` | `--style prepared` |
|---:|---:|---:|
| 20 | 585 µs | 648 µs |
| 2,000 | 1,073 µs | 1,263 µs |

Prepared statements did not help: a statement names its schema, so a connection seldom sees one twice in a short run.

The first guess was therefore to give it few schemas at both levels. At SERIALIZABLE that is wrong. With 20
merchants, invoices had a p99 of over 5 s at 1,000 tx/s, with 2.7 retries per transaction. With 2,000
(`--customers 400000 --rate 250,500,1000,2000 --duration 6 --warm-up 3 --patience 3s`) their p99 was 134, 220, 878 and
3,066 ms. Payments stayed under 150 ms. The likely cause, not confirmed: the foreign key check of a line item reads
the last page of the invoices' index, predicate locks on indexes cover whole pages, and so a busy merchant's
concurrent invoices all conflict.

So the suite gives it the same 400,000 customers in 20 schemas at REPEATABLE READ and in 10,000 at SERIALIZABLE,
and prints the flags. Neither number was searched for finely. Bucketbound always gets all 40,000 databases.
