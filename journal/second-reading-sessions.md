# A second reading of the fixes for sessions

Kind: check. Area: testing. Status: done.

It covered temporary tables, advisory locks, COPY, sequences, pins and guessed types. Unless it says "by reading", each case was put to PostgreSQL 15 too.

## What broke

- [A new sequence conflicted with every other definition](bug-new-sequence-conflicts-with-any-definition.md). The fix for `currval` had caused that.
- [A session's own temporary schema](bug-own-temporary-schema-was-a-database.md) was taken for a database, and was hidden under `as_of`. Another's sequence
  made a list of last values fail.

## What held

- **Others' temporary schemas.** Of 55 further routes (comments, `LIKE`, `OWNED BY`, `SET SCHEMA`, types, functions' bodies and paths, upkeep), none read a row
  or changed anything. After each of 16 attempts to tie something lasting to a temporary table, the end of the session left the database usable.
- **Reading a sequence.** 1,641 random transactions mixed draws, reads, `setval`, redefinitions, batches, savepoints and failed statements. The only
  difference was a `currval` that we refuse on purpose.
- **COPY.** Of 907 random files of line ends, quotes, escapes and end markers, 34 differed in ways that the fix does not record. In the 30 shortest, we refuse a CSV header
  whose quote never closes, where PostgreSQL loads nothing, or take a last `\.` without a line end, which PostgreSQL 15 refuses.
- **Locks and `DISCARD TEMP`,** with savepoints, chains, read-only transactions, prepared statements, and a lock that is newer than the snapshot.
- **Pins, guessed types and the past of a sequence,** by reading only.

## What remains

- `CREATE TEMP TABLE pg_temp_N.t` gets 42P16. Without `TEMP`, or with `pg_temp`, it works.
- By reading: the check of a session's locks before `setval` is a transaction of its own. If its node is given up between the two, and the `setval` is still
  delivered, it takes effect although the commit is refused. We did not reproduce that.
- A whole transaction can still conflict, since some statements make those before them run first. The cure is to run the request again while no reply has
  left, which must undo locks, cursors and settings too. [That has since been done](bug-whole-transactions-conflicted.md).

## The tests

The fixes removed no line of any test but three imports and a comment. The simulator's calm gained a check, which is stricter than before and has the
limit of the others there. The new tests state the promises, and none accepts less. The checks of a staged COPY's hold and batches had no test, nor had the quoting in
`DROP SCHEMA`. They now have `engine/staging.rs` and `a_renamed_schema_is_dropped_by_its_exact_name`.
