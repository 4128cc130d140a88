# A partitioned table's primary key held NULLs

Kind: bug. Area: sql. Status: fixed.

**How it showed.** We read again the differences from PostgreSQL's scripts that partitions had brought, except queries of the catalogs and plans. One was not harmless: we took `ALTER TABLE ONLY parent ADD PRIMARY KEY (a)` while a partition's `a` could be NULL.

**The cause.** The parent's column became NOT NULL, and `ONLY` kept that from the partitions. They went on taking NULLs, and the planner believed that there were none.

**The fix.** It fails with 42P16, as in PostgreSQL. The last case of `cases/partitions.sql` tests it.
