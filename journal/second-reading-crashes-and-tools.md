# A second reading of the fixes for crashes, the tools, `now()` and the listed differences

Kind: check. Area: testing. Status: done.

It was done by someone who wrote none of them. Five bugs came of it, and one more that was fixed later.

| Tried | Found |
|---|---|
| Some 400 statements that nest or chain 3,000 and 200,000 times: JSON, patterns, arrays, joins, `WITH`, `EXPLAIN`, `PREPARE`, comments. Long chains and cycles of views, functions, domains and cascades | Nothing. Each got an answer or an ordinary error |
| 32,000 random binary and text parameters, settings, login options, `FETCH` counts and `COPY` streams, which are read outside any account | No panic |
| Eleven ways for sessions to keep memory, on a node of 512 MiB | It peaked at 213 MiB. But [open transactions paid too little](bug-open-transactions-paid-too-little.md) |
| `export` just after its owner was killed, restarted, paused or drained, and 63 times from a target while backups ran | Every file had every acknowledged commit |
| `backup` with several damaged databases | [Four lost objects stopped it](bug-four-lost-objects-stop-every-backup.md) |
| `query` of 300 databases as a reading role, with a `CONNECTION LIMIT` of 4 and of 1 | All rows. With 256 workers on 4 connections it takes 16 s, and 4 s with `--concurrency 4` |
| Six callers of `pay` at once for each of 60 keys | Each invoice was paid at most once, and no caller was told so falsely |
| `SELECT now()` while a peer is drained, killed and started, and as one joins unheard | No error in the first three. [The last lacked a commit](bug-now-overlooked-a-new-node.md) |
| Random patterns against PostgreSQL 15 | [Wrong groups](bug-a-group-was-filled-that-postgres-leaves-out.md) |
| `jsonb_to_record` in joins, views and dumps; `LIMIT ALL`; rows of `VALUES`; recursion in writes; 270 kinds of statement after `COMMIT` | [A view that could not be shown](bug-a-view-with-limit-all-could-not-be-shown.md). Otherwise PostgreSQL's rows or a refusal. A copy of a `"POSIX"` column is shown as `"C"`, which means the same |

**Left open then.** The type `name` has collation `"C"` in PostgreSQL, so there `upper('é'::name)` is `é`. Giving it that here would refuse `ILIKE` on the catalogs of any database
with such a name, so it was left, and [fixed later](bug-a-name-knew-letters-beyond-ascii.md). The platform's prepared statements are still bounded only for each session, as docs/security.md says.

**Only read, and not tried.** A backup that is killed while it leaves a database out, and nodes that are started on a copy of a running cluster's bucket, which docs/operations.md forbids.

## Do the tests fail without their fixes?

These were seen to: `the_highest_trees_fit_the_stack` on 2 MiB, `functions_cannot_build_a_higher_tree_than_sqlite_takes`, `a_node_has_stacks_for_the_longest_chains`,
`savepoints_cost_nothing_for_a_shard_that_is_left_alone`, `written_pages_are_charged_as_the_allocator_rounds_them`, `many_cold_runs_together_are_told_so_long_before_each_is_full` and
`a_drop_finds_the_views_over_a_table_at_every_remove`, which checks what is found and not how fast. `a_thousand_ors_work_wherever_a_condition_does` passes on 2 MiB, so it says nothing of stacks.
The three tests of panics and `a_stored_sequence_whose_owner_is_gone_has_none` were only read. Each asserts what only its fix can bring about.

## Tests that the fixes changed

| Test | Verdict |
|---|---|
| `a_large_result_takes_little_memory...` | As strict. It still cuts in the middle of a database, and now counts only real cuts |
| `query/statement.rs` | As strict. Every refusal is kept, and there are no pooled statements left to tell apart |
| `host/src/workers.rs` | The two that went tested only standby, which is gone |
| `now-without-asking`, `now-without-telling` | Each drops the same rule, in the same story |
| `greed.rs`, the fuzzer's `world.rs`, `hostile`, the engine's `support`, the simulator's `run.rs` | The same cases. Those that could have missed a contained panic now fail on one |
| The simulator's stacks, 32 to 128 MiB | They are now a node's own |
