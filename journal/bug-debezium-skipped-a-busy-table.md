# Debezium's incremental snapshot skipped a busy table

Kind: bug. Area: sessions. Status: fixed.

Found by an independent test of the connectors, run by a model.

Debezium reads a chunk and writes a watermark in one transaction. Every level is serializable here, so that got 40001 if a row of the chunk had changed. Debezium warns once, and goes on to the next table.

It expects those rows to change: the feed between its two watermarks puts them right. So on the connection that it calls `Debezium General`, the reads before a transaction's first write are a transaction of their own.
A real READ COMMITTED would take the guarantee from every client that keeps the default level. Knowing the watermark by its text would let a row's value weaken a payment.

With Debezium 3.7.1 and a writer in every chunk, 10 of 1,000 rows arrived before, and all arrive now, with either kind of watermark.

The test is `only_debeziums_watermark_commits_after_its_chunk_has_changed`.
