# Without a primary key, locks through a partition and its parent do not meet

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, locked one row twice, through a partitioned table without a primary key and through its partition. Nothing wrong is stored, but a job can be given out twice.

Through the parent a row's lock was named by its rowid and all its columns, and through the partition by its rowid alone. A query of the parent now hands up each row's partition, and names the lock as that partition does.

The test is `locks_through_a_partition_and_its_parent_meet_without_a_key`, and `answers/locking.rs` has such a table, with a key on one partition.
