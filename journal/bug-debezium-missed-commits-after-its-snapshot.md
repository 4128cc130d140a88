# Debezium missed the commits between its snapshot and its stream

Kind: bug. Area: history. Status: fixed.

An independent test of the feed, run by a model, found that a few acknowledged rows were never published if Debezium's slot existed before its snapshot, as it does after a first try has failed.

Debezium then reads the catalogs, calls `pg_current_wal_lsn()` and copies the tables, all in one transaction, which in PostgreSQL is READ COMMITTED. Our transaction stayed at its first read, while the position was the present.

A transaction now moves to the present when it is told a position, by that function or by a new slot. It first waits for the commits that have their stamps and are not yet stored.
Giving it its own snapshot's position would also close the gap, but Debezium refuses a position that is before its slot's. It costs that call two more round trips, and only within a block.

The test is `a_transaction_that_is_told_a_position_then_reads_all_that_is_before_it`.
