# Without a primary key, locks through a partition and its parent do not meet

Kind: bug. Area: sql. Status: open.

An independent test of a3d88760, run by a model, locked one row twice, through a partitioned table without a primary key and through its partition. Nothing wrong is stored, but a job can be given out twice.

Through the parent a row's lock is named by its rowid and all its columns, and through the partition by its rowid alone. No fix has been built. A query of the parent should hand up each row's partition, and name the lock by that.

The test is `known_bug_locks_through_a_partition_and_its_parent_do_not_meet_without_a_key`.
