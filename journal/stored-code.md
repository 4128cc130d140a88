# Stored code

Kind: decision. Area: sql. Status: current.

PL/pgSQL, procedures, `DO` and triggers run at a database's owner, inside the statement that calls them. [The manual](../docs/functions.md) says what works. This says why it is built so.

## Choices

**An interpreter whose expressions and statements are ordinary plans.** Types, errors, privileges and limits are then the engine's own. We wrote the parser of the block structure by hand, and tried no library for it.

**A write is found when it happens.** `SELECT pay(...)` looks like a read, and a read whose reply is lost is sent again. The owner stops at the first write with `Stop::Needs` and keeps nothing, and the gateway
sends the statement again as a write. A connection remembers its last 64 such templates, to save the hop. Looking through bodies beforehand cannot see through `EXECUTE`,
and treating every unknown function as a write would give plain reads unknown outcomes.

**Statements that meet on one table are refused.** SQLite has no snapshot for each statement, and we work out an `UPDATE`'s rows before we change any. `stored/overlap.rs` watches for the cases where either would show.
Copying the table for the outer statement would accept them, at a cost that the user could not see.

**A handler rolls back to a mark of the image.** We first used SQLite's savepoints. Marks survive definitions, and need no journal. One is made at a block's first write,
and cannot be made while a query is open, so undoing is refused there. No handler catches a refusal: `WHEN OTHERS` would make it a wrong answer.

**Triggers share the queue of foreign keys,** as in PostgreSQL, so both come in its order. Every changed row passes one hook, `Changer::changed`.

**The audit log hears of a definition before its commit.** A session cannot see one in a function. So a transaction that arrives whole fails at it, the session writes its line, and the transaction
is sent again. The first try may leave gaps in sequences. A `DO` with a word such as `CREATE` in it is announced at once, even if it then defines nothing.

## What was wrong at first

| Mistake | Found by |
|---|---|
| The field in `(f()).x` was taken for a variable, and `WHEN OTHERS` hid the error; overloads with defaults were chosen wrongly; a function named `set` was not routed | PostgreSQL's regression scripts |
| `UPDATE t SET v = v + f() WHERE id = 1` overwrote what `f` had written to that row, as did upserts and `MERGE`. A write's own table was protected only from its second row on | A reviewer's probes |
| A function's own `search_path` could name another session's temporary schema | The same |
| Definitions in stored code left no line in the audit log | The same |
| `pg_trigger_depth()` did not count the action of a foreign key | The written cases |

## Against PostgreSQL

| Script | Statements | Same | Refused | Different |
|---|---|---|---|---|
| `plpgsql` | 930 | 882 | 48 | 0 |
| `triggers` | 1,104 | 1,044 | 60 | 0 |

"Same" includes statements that fail alike on both sides because an earlier one was refused. The commonest refusal in the first is an array of arrays. In the second, most are of partitions or inheritance.
`cargo run --release -p sql --example workloads -- stored` times a payment as two statements, in a function, under a handler and by a trigger.
In one run of a dev build on a busy machine, the medians were 14.9, 16.5, 18.8 and 15.8 µs of the engine's processor time, and a turn of a loop took 0.4 µs.
