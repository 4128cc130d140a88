# A transaction that cannot move reads behind the position that it was told

Kind: bug. Area: history. Status: open.

It is what is left of [Debezium's missed commits](bug-debezium-missed-commits-after-its-snapshot.md), and was found by reading that fix.

`pg_current_wal_lsn()` moves its transaction to the present. That cannot be done if something that it has read has changed, if it has read `pg_database`, or if an owner does not answer.
It then stays where it was, with no error. A client that goes on to copy tables, and follows the feed from that position, misses the commits in between. Debezium meets this only if a table is defined or a node fails at that moment.

`Transaction::catch_up` should say that it has not moved, and the transaction's next read should then get 40001. That has not been tried.

The test is `known_bug_a_transaction_that_cannot_move_reads_behind_the_position_that_it_was_told`.
