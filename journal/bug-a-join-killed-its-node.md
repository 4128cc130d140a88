# An ordinary join killed its node

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model. Alembic and Hibernate met it by chance.

**How it showed.** A read-only join on columns without an index ended the process with SIGSEGV or SIGFPE, and no line in the log. A role that could only read was able to do that to each node in turn.

**Cause.** We stop a brief run that has used up its steps by refusing SQLite's next allocation. For an automatic index SQLite makes a Bloom filter, with `OP_Blob`.
Under `SQLITE_OMIT_INCRBLOB` that instruction does not notice a refusal, and the next one uses a filter of no bytes. We had added six such options to save a few tests at each step.
SQLite tests its own failed allocations thoroughly, but not under those options. Our own test stepped the budget by 11 and more, over no plan with such a filter, and on one thread, which is granted its next 64 small blocks after a refusal.

**Fix.** All six `SQLITE_OMIT` options are gone. What is left only turns off statistics and extensions, or renames `memcmp`. [The cost](what-the-fixes-cost.md) was measured only together with the other fixes.

**Test.** `sql/tests/hostile/stopping.rs` stops 25 kinds of plan at every fourth step, which is the price of an allocation, each time on a new thread. It uses the same flags as a release. With the old ones, its process dies.
