# `migrate` ran the Down half of a file

Kind: bug. Area: operations. Status: fixed.

goose and dbmate keep a migration and its undoing in one file, divided by a comment. We ran both on every merchant, and reported success.

Refusing such files would have been safe, but would make every user of those tools rewrite their folder. So we run the Up half, for the markers of goose, dbmate, sql-migrate,
node-pg-migrate, tern, Play and MyBatis. A file such as `0001_x.down.sql` is left out if another has its number, and is refused otherwise.

A bare `-- Down` or `-- Rollback` may be prose. It counts after a bare `-- Up`. Without one, a file that has statements after it is refused, since either guess could lose data.
The node's scanner decides whether a line is inside a string or a function's body. The checksum still covers the whole file, so existing ledgers match.

The same pass drops pg_dump's `\restrict` lines, and names the line of any other command of psql's.

The tests are in `migrate/script.rs`, and `what_undoes_a_migration_is_not_run`.
