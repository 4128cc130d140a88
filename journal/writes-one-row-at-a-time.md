# SQLite finds the rows, and we change them

Kind: decision. Area: sql. Status: current.

## The problem

Translating `UPDATE` to SQLite's `UPDATE`, with SQLite's constraints, is the obvious way, and it gets wrong what a billing client
acts on. A payment sent twice must hear 23505 with the constraint's name, even if it would by now break a foreign key or a second
unique index as well. SQLite picks its own order among indexes, does not name a foreign key that fails, lets an upsert hit one row
twice, has no writing `WITH`, and keeps constraints in the table's definition, so that migrations would copy tables.

## Options

1. SQLite's own DML and constraints, with its errors parsed and repaired afterwards. Not built: each difference above needs a patch
   of its own, and some (the upsert, `WITH`) have none.
2. SQLite keeps tables and indexes and nothing else. A write becomes a `SELECT` for the rows concerned. We check NOT NULL and CHECK,
   write each row with a one-row statement, and settle foreign keys when the statement ends. Chosen.

Only uniqueness is left to SQLite. When it objects, we probe the indexes in PostgreSQL's order to name the right one, so a write
that succeeds pays nothing for the name.

## What it costs

The worry was two SQLite statements for each `UPDATE`, and one more for each foreign key. Measured with
`cargo run --release -p sql --example transactions`, over 5,000 databases drawn evenly, on a machine busy with other work. These are
the lowest medians of three runs; the highest were about twice as much.

| In `Engine::run` | µs |
|---|---|
| Three reads | 6.2 |
| An invoice: 3 statements, 4 rows, 3 foreign keys, 2 secondary indexes | 18.7 |
| A payment: an insert and two updates | 12.9 |
| A row of `INSERT ... SELECT generate_series` | 1.8 |

In one run over 500 databases, a row of a 1,000-row `VALUES` took 0.9 µs, or 3.9 µs with the parsing and typing of a template not seen
before. In a profile, all of `sqlite3VdbeExec` was 6%, less than copying pages. With 250 µs to spend on a transaction, option 1 could
not have saved enough to be worth building for the comparison. Expressions that are only calls on arguments and on the row at hand,
which most `VALUES` and `CHECK`s are, never go through SQLite.

Since then, an `UPDATE` that changes no key and reads nothing else [has become one statement](compiled-plans.md), which calls us for each row.

The real price is memory: an `UPDATE` or `DELETE` holds its rows until it has found them all, up to 256 MiB.

## What came free

Constraints live in our catalog alone, so adding or dropping one copies nothing. A writing `WITH` works out every part's changes first
and makes them afterwards, which is PostgreSQL's one snapshot. A deferred key that is broken for now is a row in a table of ours,
so it follows an interactive transaction's private image, savepoints included, with no help from the node.
