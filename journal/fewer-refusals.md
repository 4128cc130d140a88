# Which refusals to remove first

Kind: decision. Area: sql. Status: current.

## The problem

We refused a third of the statements in PostgreSQL's regression scripts, and the aim is under a fifth. Those scripts are a poor guide to what an application sends,
since they give most room to what is hardest to build. So we ranked the refusals by their message, and took those that a billing schema, an ORM or a migration would meet.

The scripts are PostgreSQL 15.18's `src/test/regress/sql`, with their data files written into them, and `test_setup.sql` run first in each database. They have 39,360 statements.

```sh
SCRIPTS=folder SETUP=test_setup.sql REPORT=report.txt cargo test --workspace --test answers scripts -- --ignored --nocapture
```

| Measured, once each | Before | After |
|---|---|---|
| The same answer, or the same error | 25,784 | 27,702 |
| Refused | 13,347 (33.9%) | 11,456 (29.1%) |
| Another answer | 110 | 102 |
| Accepted, where PostgreSQL fails | 47 | 46 |
| Failed, where PostgreSQL answers | 25 | 11 |
| Another error, or another order of rows | 47 | 43 |

The scripts run side by side and share their roles, so the count of those accepted moves by about ten from run to run.

**The aim was missed.** What is still refused is mostly partitions and inheritance (about 1,900), PL/pgSQL, triggers and rules (about 1,100), text search, multiranges,
publications and `SET SESSION AUTHORIZATION`. It would take the first two groups and more to reach it.

## What each feature is made of

| Feature | What we chose | What we passed over |
|---|---|---|
| Writing through a view | Its outputs and its condition are bound over the table's own row, so the write is an ordinary one under other names | Rewriting the statement's syntax, where an inner name can capture an outer one |
| `MERGE` | SQLite joins the source to the table once, and the runner picks a clause for each row | An `UPDATE`, a `DELETE` and an `INSERT`, each of which would see what the one before wrote |
| `EXCLUDE`, `NULLS NOT DISTINCT`, deferrable `UNIQUE` | One rule: the keys that must be equal get a plain index, and each written row looks for its rivals there | An index of intervals. Without one, a constraint that has no `=` key reads the whole table for each row |
| `DISABLE TRIGGER ALL`, `session_replication_role` | They turn foreign keys off, as in PostgreSQL, whose foreign keys are triggers | Taking them and doing nothing. Rails loads fixtures in any order |
| `GRANT` and `REVOKE` on a table | Taken only if the role's right on the whole database already makes them so | Taking them all, after which a `REVOKE` would protect nothing. Enforcing them, which needs the role in every plan |
| `gen_random_bytes`, `gen_random_uuid` | BLAKE3 in keyed mode. Each statement carries a key of 256 bits from the operating system, so COMMIT repeats it with the same bytes | Recording every draw, which grows with the rows. Before, all came from a seed of 64 bits |

Ranges, `money` and JSON paths are ordinary types. Their functions are held to PostgreSQL's by the same generated calls as the others.

## What went wrong

The first test for a view that can be written looked for the names of aggregates in its text. `percentile_cont` goes by another name inside, so a `DELETE` on a view of a
median emptied the table. A review found that before it was merged. The binder now also asks whether it met an aggregate, which does not depend on any list.

## Differences that remain

This is as it stood then. [A later entry](reading-the-regression-scripts.md) reads and lists each.

Most are about the server and not the data: oids, TOAST tables, statistics, and the catalogs' rows about what is built in. Others are orders and ties that the query
leaves open, and clocks. We take some statements that PostgreSQL would not, such as `COPY ... FREEZE` into an old table, or the use of an enum's label in the transaction
that adds it. [sql.md](../docs/sql.md) lists those that an application could notice.
