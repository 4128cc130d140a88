# Some commits changed rows that others had locked

Kind: bug. Area: committing. Status: fixed.

An independent test of a3d88760, run by a model, changed a locked row without waiting, by a deferred trigger and by the COMMIT of a long UPDATE. An independent test of the core, run by a model, added a cascade into a locked table, RETURNING inside WITH or DO, and an upsert whose condition is false. Nothing wrong was stored: the holder got 40001.

| Cause | Fix |
|---|---|
| The answer of the statement that fires deferred triggers was dropped, and its locks with it | They are in `Run::unanswered`, and COMMIT waits for them |
| Slow work was committed from its overlay or its rehearsal, without a look at locks taken since | It runs again if another transaction has a lock that stops writers. COPY and the slices of a definition do not |
| A foreign key's action did not lock its table, nor that upsert its row | They do |
| Only the outermost statement counted as reading back what it changed | Any RETURNING does |

**Cost.** While others hold such locks in its database, a slow write runs once more, under the shard's lock. That is what it already did on a database that others were writing.

The tests are `no_kind_of_commit_changes_a_locked_row` and the generated `the_same_statements_wait_fail_and_skip_as_in_postgres`. [One case is open](bug-returning-in-a-first-query-locks-nothing.md).
