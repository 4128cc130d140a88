# Debezium's incremental snapshot ends at a failover

Kind: bug. Area: sessions. Status: open.

Found by an independent test of the connectors, run by a model.

**How it shows.** The database's owner is killed while Debezium is connected to another node. About 250 of 3,000 rows arrive. Debezium warns once, and goes on streaming. A clean shutdown does no harm.

**Cause.** The opening watermark, the chunk's SELECT or the closing watermark gets 40001 or 40003. Each has been seen. Debezium skips the table after any SQL error, so closing the connection would not help.

**To try.** No fix has been built. While a window is open, run the chunk again after a passing refusal, and settle a watermark's 40003 by sending it again.

With `read.only=true`, two runs gave no rows with no fault. That mode needs `pg_current_snapshot()`, which is the likely cause.

**Test.** `known_bug_debeziums_chunk_fails_when_its_owner_dies`.
