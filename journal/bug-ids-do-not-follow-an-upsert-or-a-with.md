# Ids do not follow an upsert, or an UPDATE in a WITH

Kind: bug. Area: committing. Status: open.

An independent test, run by a model, found two forms that [the lock before a draw](bug-a-blind-update-puts-no-ids-in-order.md) misses. In both the balance is right, but the entry with the highest id has the older one. 0.2.0 does the same.

**An upsert that makes its row.** Two open transactions run `INSERT ... ON CONFLICT DO UPDATE` without `RETURNING` on a key that has no row, and then draw. Only updates and deletions are noted as changes, so neither locks anything. The later COMMIT runs again, now updates the row, and keeps its earlier id.
Either noting the new row as a change or giving that COMMIT 40001 should mend it. The first adds locks to ordinary upserts. We have tried neither.

**An UPDATE in a WITH.** `WITH u AS (UPDATE ... RETURNING c) INSERT INTO entries SELECT c FROM u` is in a transaction that is sent whole but runs step by step, as beside an advisory lock, a savepoint or a COPY. Under load, 14 of 964 such entries were out of order. We have not confirmed the cause.

**Tests.** The two `known_bug_ids_do_not_follow` of `sim/tests/locked_code/ledgers.rs`.
