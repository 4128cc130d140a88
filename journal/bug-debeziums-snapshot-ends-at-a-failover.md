# Debezium's incremental snapshot ends at a failover

Kind: bug. Area: sessions. Status: fixed.

Found by an independent test of the connectors, run by a model.

**How it shows.** The database's owner is killed while Debezium is connected to another node. About 250 of 3,000 rows arrive. Debezium warns once, and goes on streaming. A clean shutdown does no harm.

**Cause.** The opening watermark, the chunk's SELECT or the closing watermark gets 40001 or 40003. Each has been seen. Debezium skips the table after any SQL error, so closing the connection would not help.

**Fix.** Its session is *patient*: `node/src/gateway/patience.rs`. A request that surely took no effect is sent again for up to 60 s. A step goes to a new pin of the same snapshot, so its reads stay consistent.
A watermark's commit carries a query that fails if its row is there twice. After 40003 both are sent again, and a failure of that query, or of the table's key, says that the first try committed.

| Not built | Why |
|---|---|
| Make every session wait | Prompt refusals keep a shared pool free for healthy databases |
| Close its stream when a chunk fails | It may already have stored an offset that says that the snapshot is over |
| Tell users to set `signal.emit.failure.max.retries` | It is 0 by default, and does not cover the chunk's query |

**`read.only=true`** gave no rows, because `pg_current_snapshot()` was refused. Debezium 3.7.1 catches every exception there, so no error can be loud.
A true answer needs a list of all open transactions, and ids that do not wrap. But Debezium only compares it with the feed's 32-bit ids, and every transaction that it has been sent is visible to its next read.
So it is told a number past all of those, as by a PostgreSQL whose ids have wrapped. It then sends each chunk before the next change, which ends in the right rows. Any other session is still refused, since an outbox that trusted that `xmin` would lose events.

**Cost.** One comparison of the session's name for each request, and one lookup in the signal table for each watermark.

**Not covered** is the loss of [Debezium's own connection](bug-debeziums-snapshot-ends-with-its-connection.md).

**Tests.** `debeziums_snapshots_outlast_each_failure_of_their_owner` is drawn from seeds, and has its neighbours in `crates/sim/tests/feed/debezium.rs`. With Debezium itself, all 3,000 rows arrived in three runs with a kill, and in one with `read.only`.
