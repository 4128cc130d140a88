# A literal beside `ROLLUP` was text, and a function was not found

Kind: bug. Area: sql. Status: fixed.

An independent test of clients, run by a model, found both.

- `INSERT ... SELECT '2027-01-31', ... GROUP BY ROLLUP (shop)` gave 42804. Each set's literals were made text before their reader could give them a type. Now only those that are sorted by are.
- `SELECT DISTINCT ON (x) fee(x)` and `SELECT d '5'` ran without their database, if they read no table. The scanner took the first for an alias, and the second for a string's prefix.
- Beside `pg_current_wal_lsn()`, which the session answers, such a function gave 42883 too. That is now refused.

**Tests.** `answers/cases/reports.sql` and `own_names.sql`.
