# A second reading of the fixes for constants, `lag`, types' oids and joined names

Kind: check. Area: testing. Status: done.

We compared about 1,400 statements with PostgreSQL 15 and with the build before the fixes, and used two merchants' enums from `postgres` with psycopg and asyncpg.
No row was wrong, nothing volatile ran more often than before, and no type was taken for another merchant's. The fixes had caused [three smaller bugs](bug-three-slips-in-the-fixes-for-answers.md).

**The changed tests are as strict.** The old test of a type's oid required two merchants' enums to share an oid, which was the bug. Its successors require that they differ, for five kinds of type,
and that an oid from another connection is refused or read in its own database. `schemaname || '.' || tablename = 'theirs.t'` now expects `theirs` while the path leads to `mine`, which is PostgreSQL's answer. Reading the wrong merchant would still fail it.

**The README's row on errors that only one plan meets should have stayed.** Its example, `lag`, was fixed. But [18 generated queries failed only here](bug-the-comparisons-passed-differences.md#what-new-seeds-still-show), and nobody showed
that all were of that kind. Others remain, such as `CASE WHEN 0 = 0 THEN 0 ELSE sum(value::int) END`, whose aggregate PostgreSQL discards. The row is back, with `known_bug_a_value_that_no_row_needs_can_fail_a_query`. We did not try to fix it.

**The cost of folding is a known issue too.** Some writes that PostgreSQL takes, and that we took, now get 0A000. In each, a constant fails behind a guard that we do not fold: a column of a `WITH`, a strict function of the user's,
the `WHERE` of a function's body, or an `IN` or `BETWEEN` that mixes constants with columns. Nothing is stored, where the old bug deleted rows, so the fix stays. `known_bug_a_guarded_constant_can_stop_a_write` shows it.
The reverse is left in a few writes whose guard we fold and PostgreSQL does not, such as `($1, 1) > (0, 1)`. There it fails, and we do what the statement says.
That has [since been fixed](bug-a-comparison-of-rows-guarded-a-constant.md), and so have most of those refusals.
