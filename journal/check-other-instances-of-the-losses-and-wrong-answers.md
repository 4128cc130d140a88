# Other instances of the losses and wrong answers that were fixed

Kind: check. Area: testing. Status: done.

A reader who wrote none of the fixes from 83518944 to ae22dd69 tried other instances of each fault, on real processes and beside PostgreSQL 15.
Most trials were of c0f0b1a3.

## Found and fixed

| Fault | Cause | Test |
|---|---|---|
| A role with SELECT and DELETE could COPY rows in | COPY builds its statements by another route, and a statement has all privileges unless it is told otherwise | `privileges.rs` |
| Without CREATE, a COPY of 75 MB failed, or left its session unable to take an advisory lock | Its staged rows were dropped with the role's privileges | `temporary.rs` |
| `has_table_privilege` and its kin said true to any writer, and any writer could turn foreign keys off as a `replica` | Both still took a writer to have every privilege | `privileges.rs` |
| One wrong bit in one download gave XX001. In `cluster/format` it kept a node from starting | Nothing was read twice | `an_object_that_is_damaged_on_its_way_to_us_is_read_again` |
| One wrong bit in one listing moved `now()` four days ahead, where it stood still | The name of a time mark was believed, and the clock never goes back. A leap now needs a second listing | `a_leap_in_time_is_believed_only_if_a_second_listing_shows_it` |
| `migrate` ran what followed `-- +micrate Down`, `-- name: down`, `/* down */`, `-- Rollback migration` or `-- Down: drop it` | It knew whole headings, and now knows their words | `migrate/script.rs` |
| An empty `AWS_SESSION_TOKEN` hid the profile's keys, and `[profile default]` was not read | | `aws.rs`, for the first |

Each was seen on a real process before its fix.

## Found and left

- `CREATE TABLE ... AS SELECT ... FOR UPDATE SKIP LOCKED` is accepted in an open transaction, and locks nothing. So is SKIP LOCKED inside PL/pgSQL.
- A definition or TRUNCATE inside DO, a procedure or a function leaves no line in the audit log. Privileges do hold there. These two items were reported to their authors.
- psql cuts a file in UTF-16 with no byte order mark down to valid text. With HEADER it loads no rows and succeeds, as in PostgreSQL.
- `migrate` does not see a marker that follows a statement on its line.
- A damaged read of a range, as of pages or a segment, is not repeated at once. Its checksum still fails it.
- `SET work_mem = 'lots'` is accepted, and so is a `regproc` that names nothing if no row needs it. Both have been fixed since.

## What held

| Subject | Tried |
|---|---|
| Damage on the way | Payments on two nodes through 14 restarts, with a bit flipped in 10% of uploads, 15% of downloads or 15% of listings. Of 6,215 acknowledged, none was lost or halved |
| Keys that cannot be deleted | The same with one stuck batch, decision, segment and truncation point: 3,083 payments |
| A woken node | 18 kinds of abandoned request, with and without TLS: COMMIT, COPY, pipelines, cursors, `setval`, definitions, roles and copies of databases |
| COPY | 21 files under 5 sets of options, through psql. Each got PostgreSQL's answer or an error |
| SKIP LOCKED and NOWAIT | 19 routes, among them functions, cursors, EXECUTE, MERGE, and Flush with no Sync |
| Errors in pipelines | 111 steps through postgres.js 4.4 and node-postgres, across ten changes of schema |
| Results | 81 statements on names, sources, order and the catalogs |
| Operating | SIGHUP with no certificate, a mismatched key, a missing key and a new pair. A backup to another endpoint, restored there. One to its own source is refused |

Delete markers and `pg_stat_statements` were tried only as they had first been shown. The renewal of credentials, the final copy of a decision,
the refusal of what cannot be audited and `deploy/` were only read.

## Tests that were changed

Every change to an existing test, story, model or mistake up to ae22dd69 was read. All but two are as strict as before.
PL/pgSQL added four entries to the known differences from PostgreSQL's scripts, whose causes were not checked.
`names.rs` had come to drop the system's tables from every answer, even if the query was to exclude them. It checks that again.
Two cases of NOWAIT now expect a refusal, as intended. The stories of reruns force a rerun with another statement, since savepoints and `currval` no longer do.

`./test` runs all that it did, and the long storm has the seeds that it had on 32 cores. Seven ways for a step to fail, in a loop, a pipe or the background, each failed the run.

## Do the tests fail without their fixes?

Many had never been seen to. So we took each fix out of f2ea2d45, or gave its test an earlier build's binary. Each of these failed.

| Taken out | Test |
|---|---|
| An upload's digest | `an_upload_that_is_damaged_on_its_way_is_sent_again_whatever_the_settings` |
| The check of listings, the wrong region, and renewal in the background | The other three in `unsound_buckets.rs` |
| The encoding of COPY's header | `a_file_gives_the_rows_that_it_gives_in_postgres` |
| The refusal of what cannot be audited | `a_login_or_change_is_refused_if_neither_the_log_nor_the_bucket_takes_its_line` |
| The locks of SKIP LOCKED and NOWAIT | `the_same_statements_wait_fail_and_skip_as_in_postgres` |
| Privileges by name | `every_set_of_privileges_allows_just_what_it_names` |
| Taking back BindComplete | `an_error_answers_the_same_message_as_in_postgres` |
| The shared row of `pg_stat_statements` | `room_is_bounded_and_no_number_of_databases_loses_a_call`. The test through a session has too few databases to notice |
| An earlier binary | All four cases of `results.sql`, and `what_undoes_a_migration_is_not_run`, which fails at a line for psql before it reaches a Down half |

The woken node, the final copy and the listings among delete markers have deliberate mistakes, which CI catches.
