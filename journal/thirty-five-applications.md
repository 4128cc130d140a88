# Thirty-five applications

Kind: check. Area: sql. Status: done.

We want 31 of 35 real applications to run. **23 do, and three more nearly do.** About nine did before this work. We chose the 35 ourselves, and fixed what they showed, so others will fare worse.

## Method

Four have programs in `./test applications`. For the others we took the schema or the migrations from the project's repository, and sent each statement to one node and to PostgreSQL 15.
Then came the project's SQL tests, examples or prepared queries where it has them, or a few calls of ours. Last, a row was inserted, updated, read and deleted in each table that would take one.
We compared error codes and rows, apart from times, random identifiers and process numbers. **Those 31 applications' own programs were not run.** Extensions that are written in SQL were loaded as scripts.
Each was run when its fixes were in, and not all together on the last build.

| Kind | Same as PostgreSQL |
|---|---|
| Billing | Lago, OpenMeter, Hyperswitch, NBXplorer, Stripe's sync engine |
| Ledgers | Blnk, Cala, Midaz |
| Queues | Procrastinate, graphile-worker, pg-boss, River, queue_classic, sqlxmq, PGQueuer, Absurd, Message DB |
| Audit | audit-trigger, supa_audit, Logidze, PostgreSQL-Audit, pg-audit-json |
| Other | Sequelize |

| Nearly | What is left |
|---|---|
| pgledger | One example needs `ltree` |
| pgmq | `read_with_poll` needs `pg_sleep` in a function, and one test that compares clocks differs |
| Meteroid | No answer differs, but a fifth of its statements failed on both sides, as we loaded them |

| Refused | What it needs |
|---|---|
| Kill Bill, pgMemento | Event triggers |
| Liberapay | Its own casts and comparison operators |
| Pagila, Flowglad | Text search. Flowglad has a deferrable `EXCLUDE` too |
| Formance | A temporary table that a trigger creates during an `INSERT` |
| Hordak | An aggregate in a subquery that belongs to the outer query |
| Que | A session's advisory lock in a query that reads a table |
| temporal_tables | `OLD.xmin` |

## What was added for them

The commonest need was [the session's state](stored-code-asks-its-session.md). Next came `hstore`, `regclass` parameters, `populate_record`, `CREATE AGGREGATE` and `CREATE OPERATOR`,
a transaction's advisory locks in functions, and `unaccent`.

## Definitions are slow

Each takes time in proportion to the whole schema. Lago's 4,900 statements loaded in 78 to 150 s, and in 5 to 7 s on PostgreSQL without `fsync`. That was a dev build on a busy machine, over a bucket with no delay.
