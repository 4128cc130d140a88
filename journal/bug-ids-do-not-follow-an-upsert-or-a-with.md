# Ids do not follow an upsert, or an UPDATE in a WITH

Kind: bug. Area: committing. Status: fixed.

An independent test, run by a model, found two forms that [the lock before a draw](bug-a-blind-update-puts-no-ids-in-order.md) misses. In both the balance is right, but the entry with the highest id has the older one. 0.2.0 does the same.

**An upsert that makes its row.** Two open transactions run `INSERT ... ON CONFLICT DO UPDATE` without `RETURNING` on a key that has no row, and then draw. Only updates and deletions are noted as changes, so neither locks anything. The later COMMIT runs again, now updates the row, and keeps its earlier id.

**An UPDATE in a WITH.** `WITH u AS (UPDATE ... RETURNING c) INSERT INTO entries SELECT c FROM u` is in a transaction that is sent whole but runs step by step, as beside an advisory lock, a savepoint or a COPY. Under load, 14 of 964 such entries were out of order.

## The causes are wider than the forms

**A replay may change a row that its first run did not.** MERGE does so too, and stored code that inserts if its UPDATE found nothing.
Locking the new row would not be enough: under a key of its own and a unique account, the two transactions make different rows, and neither lock is in the other's way. It would also slow every upsert.
So COMMIT checks. A replay of steps that have drawn lists the rows that it changed before each draw. If another may have drawn since, and one of those rows is not locked, it gives 40001. PostgreSQL would have made the second wait.
It happens once for each row, and a whole transaction runs again by itself. A replay of steps that drew nothing does no more work.

**A statement draws before it changes its row.** A member of a `WITH` is applied at the statement's end, after the draw. The same held for `SET stamp = nextval(...)` and for a `BEFORE UPDATE` trigger that inserts an entry, also in open transactions.
A row is now locked as it is changed, if its own query has drawn since it began. The values are reserved only once that lock is held.
An INSERT's trigger that updates a balance locks nothing, and nor does the id of an upsert's proposed row: PostgreSQL draws those first too.

The tests are in `sim/tests/locked_code/ledgers.rs`, and the mistakes are `change-after-own-draw` and `keep-id-without-lock`.
