# A panic in one statement stopped the node, and then each next owner

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `SELECT oidvectortypes('{NULL}')` aborted a node, for a role with no grant. A stored `DEFAULT nextval(NULL)`, or a sequence whose owning materialized view
had been dropped, did so whenever a tool read the catalogs, and the tool's retries went on to every other node. A UNION of two `_pg_expandarray` rows read past the end of one.

**Cause.** Four small mistakes, and `panic = "abort"`, which made any such mistake in 40,000 lines of SQL code a way to stop the cluster.

**Fix.** Each is mended, and an owner that is already lost is forgotten as the catalog is read. Beyond that, all work that has an account runs inside `account::contain`. A panic there is
one more refusal: the run's results are void, the client gets XX000, the node logs it, and the thread's connections and plans are thrown away. We learn of it from the panic hook,
because rusqlite swallows panics in callbacks, and a collation would then go on with a wrong order. The hook aborts the process on any other panic, in every profile. That includes
a panic in the page store's shared state, even if a statement called it. The simulator and the fuzzers still fail on a contained panic.

**Cost.** The release build now has unwinding tables and landing pads. What that costs in speed has not been measured.

**Tests.** `crashes` in the `engine` suite; `a_stored_sequence_whose_owner_is_gone_has_none`; `a_panic_in_or_around_sqlite_fails_only_its_run`; `a_panic_aborts_the_process_unless_it_is_a_statements_own`; the story
`statements_panic_under_locks_and_in_payments`, whose bug is planted through `Tuning`, where no client or option reaches; and the fuzzer `extremes` in the `hostile` suite.
