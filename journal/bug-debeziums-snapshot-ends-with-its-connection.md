# Debezium's incremental snapshot ends with its connection

Kind: check. Area: sessions. Status: done.

We listed this as an open bug. It is Debezium's: it loses the same rows on PostgreSQL. Nothing was fixed for a kill, and [the manual](../docs/changes.md#debezium) has the remedy.

A model found it while checking [the fix for a failover](bug-debeziums-snapshot-ends-at-a-failover.md). The node that Debezium 3.7.1 is connected to is stopped or killed. Debezium skips the table, stores an offset that says so, and only then finds that its stream has ended. 240 of 3,000 rows arrived.

**A clean stop is mended.** A stopping node sends a stream nothing more, and keeps Debezium's other session for the 25 s that open transactions get. So Debezium ends its chunk, fails at its stream, and resumes the snapshot. The node exits only once Debezium has hung up.

**What remains** is a kill, and a node that is cut off from its peers, which closes all sessions after 2 s. A dead node can do nothing, and the offset is in Debezium's own store.

The tests are `debezium_may_finish_its_chunk_while_its_node_stops` and `known_bug_debeziums_chunk_fails_with_its_connection`.

## PostgreSQL does the same

**Method.** A model ran Debezium 3.7.1's embedded engine, with the settings of `WithDebezium.java` and `snapshot.mode=no_data`. It copied 3,000 rows in chunks of 10, and retried by itself after the fault.
Each run had a new server on loopback: PostgreSQL 15.18 with `wal_level=logical`, or three nodes of 4786c356 on a local bucket without latency.
The fault came up to 0.3 s after a random count of 100 to 600 rows had arrived. A killed server was started again after 3 s, and a cut proxy let connections through after as long.
Rows were counted once a later insert had come through the stream, and then either all were there or none had come for 20 s. The writer inserted into another table, with 10 ms between commits.

| Server | Fault | Runs | Logged a skip | Lacked rows | Rows missing |
|---|---|---|---|---|---|
| PostgreSQL | None, twice with the writer | 3 | 0 | 0 | |
| PostgreSQL | SIGKILL of all its processes | 11 | 11 | 5 | 2,050 to 2,600 |
| PostgreSQL | The same, with the writer | 11 | 11 | 4 | 1,960 to 2,560 |
| PostgreSQL | `pg_terminate_backend` of both sessions | 11 | 11 | 2 | 2,330 and 2,650 |
| PostgreSQL | A proxy closes both connections | 11 | 10 | 5 | 1,980 to 2,720 |
| Bucketbound | None, with the writer | 1 | 0 | 0 | |
| Bucketbound | SIGKILL of Debezium's node | 11 | 9 | 1 | 2,570 |
| Bucketbound | The same, with the writer | 10 | 8 | 3 | 2,580 to 2,760 |

A second signal brought every missing row, in all 20 runs that lacked some. Each of the writer's acknowledged inserts arrived, in every run.
The runs are too few to rank the two servers. A node that is cut off from its peers was not run, and a second control of Bucketbound did not start because its port was taken.

Each run that lacked rows logged one of these, and after reconnecting, `No incremental snapshot in progress, no action needed on start`:

```
WARN  Error while executing incremental snapshot for table 'public.big', skipping and continuing streaming
WARN  SQL error while executing incremental snapshot for table 'public.big', skipping and continuing streaming
ERROR Snapshotting of table public.big failed. Skipping it
```

**Why only some runs lose rows.** We infer this from Debezium's source. `readChunk` goes on to the next table after any exception, whatever its SQLSTATE, so no error code could make it retry.
The watermark's event is then queued with an offset that has no snapshot, and a moment later the stream's failure is put on the same queue. If the engine takes the event first, that offset is stored. Otherwise it resumes from the one before.
So one run proves little: our first two kills of PostgreSQL logged the skip, and still delivered every row.
