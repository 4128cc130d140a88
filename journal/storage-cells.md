# How a value is held in SQLite

Kind: decision. Area: sql. Status: current.

## The problem

SQLite has five kinds of cell and PostgreSQL has dozens of types. We want SQLite to sort, group, join and index by
itself, since that is where its planner earns its keep, so two cells must compare as their values do in PostgreSQL.

Most types are easy. Integers, booleans, dates and timestamps are integers, uuid and bytea are blobs, and text is text
under collation C. The hard ones have **several spellings of one value, and must remember which**:

| Type | Equal, yet printed differently |
|---|---|
| numeric | `1.0`, `1.00` (and the scale decides the scale of later divisions) |
| interval | `1 day`, `24:00:00` (and they add differently across a clock change) |
| jsonb | `[1.0]`, `[1]` |
| char(n) | `a`, `a ` |
| arrays | any of these inside |

## Options for NUMERIC

| Option | Verdict |
|---|---|
| REAL | Money turns into a float. Not built. |
| An integer of cents, scaled by the column's modifier | Works only where there is a modifier of at most 18 digits. Expressions have none, so a second form is needed anyway, and a cast between the two hides indexes. Not built. |
| A blob whose bytes sort as the number does | Bytes that are equal for 1.0 and 1.00 cannot hold the scale, and bytes that hold it are not equal. SQLite applies no collation to blobs. Not built. |
| Text, with a collation that parses both sides | Built: 341 ns a comparison |
| **Text, with a collation that compares the spellings** | Built: **22 ns** a comparison, against 3 ns for plain bytes |

Only our own output is ever stored, so there are no exponents, signs of zero or leading zeros to allow for. The
comparison is then sign, length of the whole part, whole part, and fraction without its last zeros.

The collation is called `decimal`, as the one in the `sqlite3` shell is, and the cells are readable as they are.

## What it costs

Measured with `cargo run --release -p values --example costs` (best of nine runs, on a busy machine):

| Work | ns |
|---|---|
| Add two bigint cells, giving a cell | 56 |
| Add two numeric cells, giving a cell | 336 |
| Compare intervals, by parsing both | 374 |
| Compare small jsonb documents, by parsing both | 1,739 |
| Write a timestamptz as text | 1,095 |
| Pick an overload (once for each plan) | 1,516 |

A billing transaction may use 250 us of a node. Ten numeric operations are about 3 us of that (modelled), so NUMERIC is
a plain big integer and a scale, with no second, small form to keep in step. Intervals and jsonb are rarely keys, and
were left slow.

## Smaller choices

- SQLite turns NaN into NULL. We store it as the text `NaN`, which sorts after every number and equals itself, exactly as
  in PostgreSQL. That is why float columns are declared `BLOB`, which in SQLite keeps any value as it is.
- Dates and timestamps count from 2000, as on the wire, with the least and greatest integers for the infinities.
- `Value` does not carry its type. Every statement is typed before it runs, so one `Int` serves for seven types, and a cast
  from `int4` to `int8` is nothing at all, which leaves the index usable.

`cells_keep_values_and_sort_as_they_do` holds every type's cells to its order, and the operators' tests hold that order
to PostgreSQL's.
