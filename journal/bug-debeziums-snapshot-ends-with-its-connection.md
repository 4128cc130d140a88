# Debezium's incremental snapshot ends with its connection

Kind: bug. Area: sessions. Status: open.

A model found it while checking [the fix for a failover](bug-debeziums-snapshot-ends-at-a-failover.md). The node that Debezium 3.7.1 is connected to is stopped or killed. Debezium skips the table, stores an offset that says so, and only then finds that its stream has ended. 240 of 3,000 rows arrived.

**A clean stop is mended.** A stopping node sends a stream nothing more, and keeps Debezium's other session for the 25 s that open transactions get. So Debezium ends its chunk, fails at its stream, and resumes the snapshot. The node exits only once Debezium has hung up.

**Still open** are a kill, and a node that is cut off from its peers, which closes all sessions after 2 s. A dead node can do nothing, and the offset is in Debezium's own store.

The tests are `debezium_may_finish_its_chunk_while_its_node_stops` and `known_bug_debeziums_chunk_fails_with_its_connection`.
