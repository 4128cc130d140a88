# A transaction that could not move read behind the position that it was told

Kind: bug. Area: history. Status: fixed.

It is what was left of [Debezium's missed commits](bug-debezium-missed-commits-after-its-snapshot.md), and was found by reading that fix.

`pg_current_wal_lsn()` moves its transaction to the present. That could not be done if something that it had read had changed, if it had read `pg_database`, or if an owner did not answer.
It then stayed where it was, with no error. A client that went on to copy tables, and followed the feed from that position, missed the commits in between.

The position is now the transaction's *floor*. Each later statement first waits for its database's commits up to that moment, and moves the transaction if that is still due. If it cannot, it gets 40001.
That wait was made only on a merchant's connection before. Failing the call itself would have refused monitors that read nothing more, and left a new slot behind an error.

It costs such a transaction one more call for each database. The test is `a_transaction_that_cannot_move_to_its_position_reads_no_more`.
