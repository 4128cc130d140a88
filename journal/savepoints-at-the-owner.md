# Savepoints at the owner

Kind: decision. Area: sessions. Status: current.

## The problem

The engine took an error to end everything, so ROLLBACK TO was imitated by running the transaction again from its start: once for the next statement, and once for each rollback at COMMIT.
4,000 rollbacks took 41 s. A whole transaction with one ROLLBACK TO or `currval` had to run step by step, which took a hot row from 399 commits a second to 5.

## What was built

- **A part is a program** (`sql/src/program.rs`). Each statement carries the number of the last savepoint before it, and a rollback is a statement that names a number.
  The engine finds which statements each rollback undoes, keeps the image before them, and goes on from that. What was drawn from sequences is written back.
- **A step that failed is marked so,** and its error is its answer. A replay is therefore one run, whatever happened in the transaction.
- **A pin keeps an image for each of the 64 innermost savepoints.** They are a cache. They are charged to the tenant and dropped if there is no room, and a pin that lacks one runs the steps again, once.
- **`currval` is answered by the owner,** which adds what the batch has drawn to what the session knew.

## Options

| | Why not |
|---|---|
| SQLite's savepoints | A new table's root page is offered between two SQLite transactions, which destroys them. They cannot undo CREATE or DROP DATABASE either |
| `Savepoint` and `Release` as steps of the plan | Every part would need each of them, and every transaction of an ORM would pay. With numbers, a transaction that never rolls back takes the same path as before |
| A rollback that says how many statements it undoes | The gateway adds statements of its own, so counts made by the session would be wrong |

The session runs ahead through ROLLBACK TO only if that closes no older portal, releases no advisory lock and drops no audited change. An earlier statement may yet fail, and going back to it could not restore those.

## Figures

32 clients on one row, one node, on the simulator's clock with S3's latency (`sim/tests/savepoints.rs`, one seed):

| Whole transaction | Commits a second |
|---|---:|
| Plain | 454 |
| With `currval` and `lastval` | 421 |
| With a savepoint that is rolled back | 427 |

A statement at a time from Python, with no bucket latency, on a busy machine, 1,000 and 4,000 rollbacks took 0.3 and 1.2 s in one run, and 0.4 and 2.7 s in another.

## What is left

A whole transaction in which a statement *fails* under a savepoint still runs again step by step, since its client may want to go on. Cursors do too.
