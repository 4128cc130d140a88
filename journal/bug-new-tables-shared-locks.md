# The new tables of two transactions shared locks

Kind: bug. Area: sql. Status: fixed.

Two open transactions each created a table, and SKIP LOCKED hid one's row because the other had locked its own.

A lock is named by its table's id, and each open transaction numbers its new relations from the same point. So a new table also met the locks on one that another had committed since.

A transaction's footprint now notes the first id that it has given out. Relations from there on are its own, and take no lock on their rows, themselves or their definitions, as with [new rows](bug-new-rows-shared-a-lock.md). So `pg_locks` shows none for them.

The test is `a_new_table_shares_no_lock_with_that_of_another_transaction`.
