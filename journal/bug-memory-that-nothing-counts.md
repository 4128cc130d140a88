# One session could take gigabytes that nothing counted

Kind: bug. Area: security. Status: fixed.

**How it showed.** With under 2 MB of SQL, a merchant took a node with `--memory 512MiB` past 1,400 MiB, in six ways.

| What was kept | Now |
|---|---|
| A copy of the search path for each savepoint | A session's settings weigh what they hand to statements, and so does a bound portal |
| The same for each prepared statement | It keeps only the time zone, which is all that it needs, and counts that |
| A time zone's name of 16 kB in each statement on its way to the owner, and all the session's `currval`s in each that asks | `Statement::size_in_bytes` counts both, and the list of roles |
| A number for each database and each savepoint in the gateway, even after RELEASE | A shard notes a savepoint only if its steps have changed since the last, and steps are charged |
| The compiled checks of each table, which functions can expand from ten bytes to megabytes | They are measured, and count towards the bound on plans for as long as a schema or a plan keeps them |

Written pages were also charged 4,096 bytes each, where they take 5,120. And finding the views over a relation took cubic time and no steps, so it could not be canceled. It is now linear, and charged.

**Cost.** A transaction that fills its share of the pool with written pages meets 53200 a fifth sooner.

**Tests.** `copies_of_a_sessions_settings_are_counted`, `a_statement_counts_the_sequence_values_that_it_carries`, `savepoints_cost_nothing_for_a_shard_that_is_left_alone`,
`what_a_tables_checks_expand_to_is_counted_and_bounded`, `a_drop_finds_the_views_over_a_table_at_every_remove` and `written_pages_are_charged_as_the_allocator_rounds_them`.
