# Tools for being on call

Kind: decision. Area: operations. Status: current.

An operator could not try a bucket before trusting it, find the heavy merchant or the slow statement, stop one merchant's writes, or do any of that without the one password of `postgres`.

## Forecasting from a bucket's latencies

The simulator forecasts well, but it takes a curve and draws each delay independently, and linking it had cost minutes of the release build.
So `check-bucket` writes as a busy log does, and replays payments over that trace, which keeps a real bucket's slow spells together. Payments' p99, in ms:

| Curve | Twice the p99 of a PUT | **The replay** | Simulated nodes |
|---|---|---|---|
| 20-80 ms | 159 | 152 | 136 |
| `s3-fast` | 176 | 116 | 107 |
| `s3` | 274 | 197 | 193 |
| `s3-slow` | 390 | 259 | 256 |
| `long-tail` | 602 | 142 | 132 |

The replay is high by 1 to 12%, probably because it writes decisions at a log's pace, and the sequencer writes faster. We left that in, since real machines add about as much.

## Where `pg_stat_database` counts

| Option | |
|---|---|
| All at the owner, in the open shard | No lookup, but totals would end at each handover and whenever an idle database is closed. And an owner runs a statement several times, in rehearsals and replays, and never hears that a read committed |
| **Sessions count transactions and rows, owners time and size, and a query adds up all nodes** | Two lookups in a striped map for each transaction. DROP DATABASE has to tell every node, or the next merchant of that name would see the last one's totals |
| Stored in the bucket | It would outlast restarts, but an idle cluster would write |

A node that does not answer at the time of a DROP keeps its part of the old totals. The view lists only databases that have been used, since listing the fleet fails while a node is down, which is when it is wanted.

## A read-only merchant

In PostgreSQL `default_transaction_read_only` is a default for new connections to one database. That would not have bound the platform's pool, which connects elsewhere, nor Go's `lib/pq`, which begins every
transaction `READ WRITE`. A setting of our own would have left the familiar spelling doing nothing to the pool. So the familiar one is a ceiling, as `statement_timeout` is.

A plain request may be read twice, and the second reading must not find a database read-only that the first has already written to. It would report 25006 for a commit. So the check is skipped once a transaction is launched.
