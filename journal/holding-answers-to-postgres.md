# Holding our answers to a real PostgreSQL's

Kind: decision. Area: sql. Status: current.

## The problem

The rule is PostgreSQL's answer and SQLSTATE, or 0A000. Expected values written by hand would hold only what we believed,
and much of what we believed was wrong. So neither of these suites has any: each starts PostgreSQL 15 and asks it.

| Suite | Asks | Command |
|---|---|---|
| Values | Every overload in *PostgreSQL's* catalog that we know, every cast, input with typing mistakes, binary formats, aggregates over moving frames, and which overload is picked for each pair of types | `SEED=3 SCALE=15 cargo test -p values --test postgres` |
| Written cases | About 730 requests over the wire, to two nodes | `cargo test -p bucketbound --test answers written` |
| Generated | Random schemas, indexes, foreign keys, queries, writes and savepoints; a fifth with parameters and binary results | `ROUNDS=420 cargo test -p bucketbound --test answers generated -- --nocapture` |

The reference sorts by bytes (collation C) and changes case by `C.UTF-8`. With plain C, `upper('é')` is `é`.

Before the generator met our engine it was run with PostgreSQL on both sides, one of them without hash joins, hash
aggregates or sequential scans. Of 106,496 requests one differed (`max` of equal `char(4)` values), and the generator
now spells those alike. So its queries have one right answer.

## Decisions

- **PostgreSQL's rules for overloads, with its losing candidates too.** `trunc(NULL)` is ambiguous there only because of a
  type that we lack. So overloads that we do not implement are declared, and refused if they win. A list of its
  built-in names tells "we lack it" (0A000) from "no such thing" (42883).
- **Our own calendar, and a library only for zone offsets.** The library ends at the year 9999, and PostgreSQL at 294276.
- **Lenient input is refused, not imitated.** Text that is no form we know is 22007 only if it could be nothing at all.
- **Regular expressions run on a linear-time engine.** It prefers the first alternative and PostgreSQL the longest, so when
  a match's place matters we find both, and refuse if they differ.
- **Where PostgreSQL 15 overflows silently, we refuse.** `make_interval(2147483647)` is `-1 years` there.

## What differed in the values

| Class | Example | Now |
|---|---|---|
| **Wrong value** | `age('2026-12-31', '2026-11-01')` was 2 months: we carried days upwards, and PostgreSQL only borrows. Not met at `SCALE=1`; 12 times in 1.1 million calls at `SCALE=15` | fixed |
| Wrong scale | `10000 ^ 1.5`: the number of digits depends on how an estimate is rounded | fixed |
| Float rounding | `date_part('epoch', interval)` is a sum of floats there, not the exact value rounded | fixed |
| Missing error | `avg` of floats fails if a variance that it never uses overflows | fixed |
| Which error | `'32768x'::int2`, `'1e400x'::float8`, an interval of `-4:99` | fixed |
| Letters | `[[:upper:]]` without case is every letter; a `name` knows only ASCII | fixed; refused |
| PostgreSQL overflows | `make_interval`, `right(s, -2147483648)`, time plus a huge interval, the age of infinity | refused |
| Half-valid values | lone surrogates in `json`; comparing `json[]` | refused |

## What differed over the wire

Joins, subqueries, grouping, windows, NULLs and ordering showed no wrong row. We had expected the trouble there, in
collations lost on the way through SQLite. It was in the parser, in types, and in the order of evaluation:

| Class | Example | Now |
|---|---|---|
| **A statement saw its own rows** | A subquery in ON CONFLICT DO UPDATE saw rows that the same INSERT had added. Met only after foreign keys and transactions had changed what the seeds generate | refused |
| **A guard did not guard** | `CHECK (n = 0 OR total / n > 0)` raised 22012. SQLite stops early in a condition, but not in a value | fixed for checks, outputs, SET and RETURNING |
| **Misread by the parser** | `~1 + 3`, `-2 ^ 2`, `x ISNULL` (taken for an alias), `INTERVAL(0) '1.5 s'`, `char 'abc'` | fixed or refused |
| Valid, but called a syntax error | Some forty forms, such as a frame's EXCLUDE, `FOR NO KEY UPDATE`, `LIKE t INCLUDING ALL` | respelt or refused |
| Wrong column type | `SELECT id::bigint ... ORDER BY id` was `integer`, since the cast leaves SQLite's text as it was; `nullif(date, timestamp)` | fixed; refused |
| Wrong parameter type | `varchar_column IN ($1, $2)`; a parameter in both the select list and WHERE; `concat($1)` | fixed |
| Which error | GREATEST of unlike types; `lag('a')`; a bad literal before another mistake | fixed |
| Needless refusals | INTERSECT ALL, EXCEPT ALL, `make_interval(days => 3)`, `'1 month - 1 day'` | added |

## Where it stands

Measured with `ROUNDS=420`, in about a minute:

| Requests | Same answer | Same SQLSTATE | Refused | An error that only one side's plan met | Different |
|---|---|---|---|---|---|
| 104,368 | 98,994 | 5,008 | 324 | 42 | 0 |

Those seeds were the ones we fixed against, so we also ran new ones. `SEED=1000 ROUNDS=1200` (299,502 requests) showed four
differences, of which we read two: the `nullif` above, and the type of a parameter before IN. With those fixed,
`SEED=1800 ROUNDS=800` (199,441 requests, half of them new) showed one, and it was the generator's: an order that left
2.5 and 2.50 tied. The values suite agrees at `SEED=3 SCALE=15` and at `SEED=7 SCALE=10`.

## Questions that we did not write

Our generator spells everything one way, with spaces round each operator, and our written cases hold what we thought of. So we
also put the statements of PostgreSQL 15's own regression suite (`src/test/regress/sql` in its source) to both servers, one at
a time, leaving out transaction control, roles, catalogs and the clock. The script was not kept: most of what it prints needs
a person to judge. Then we tried every pair of 36 operators without brackets, and every keyword of either parser as a name,
and the suite again with every needless space taken out, and with comments in their place.

| Found | Now |
|---|---|
| **`WHERE x>-1` was error 42883,** as were `>=-`, `<>-` and `->-`. The parser took each for one operator | fixed |
| **`SELECT nextval('n') ... ORDER BY name` numbered rows as they were found,** and not in their sorted order | fixed, or refused if the same output reads the row |
| **`ALTER a TYPE ... USING b, ALTER b TYPE ... USING a` stored wrong values.** The second read what the first had written | reordered, or refused |
| `COPY t TO` included generated columns, so `COPY t FROM` could not read it | fixed |
| `COPY (DELETE ...) TO` without RETURNING ran | refused |
| Wrong rows from `DISTINCT ON` beside a set-returning function, `ARRAY[array]::text[]` and `a ~ b \|\| c` | refused |
| `'a'AND`, where the literal's parameter grew into the word; `SELECT 1 ON CONFLICT` | fixed |
| A column named `interval` or `trim`, a table named `lock`, `DROP INDEX CONCURRENTLY` | fixed |
| Valid statements called syntax errors; PostgreSQL's own settings called unknown | refused |

| Of 34,272 statements | Before | After |
|---|---|---|
| Refused. The suite is mostly about what we lack | 13,716 | 14,666 |
| Another answer or SQLSTATE | 1,915 | 1,038 |
| Among those, 42601 for a statement that PostgreSQL ran | 193 | 8 |

Over half of the 1,038 are three things: 3D000 for a missing schema, `VACUUM` or `ANALYZE` of a table whose creation was refused, and
`LOCK TABLE` outside a transaction. Of the 24 with other rows or tags, 12 show our isolation level and 7 leave the order open. Two are a variance near
1e-1000 whose last digit differs, two the tag of a CREATE that did nothing, and one a foreign key that cascades `-0`. The cases are in `crates/bucketbound/tests/answers/cases/corners.sql`.

`currval` and `lastval` stay refused. They are a session's state, which an error does not undo, and a whole transaction's parts run
on several owners in any order. Carrying each draw back to the session would cost every insert, for what RETURNING gives already.

## Differences that remain

This list is as it stood then. [A later entry](checks-that-postgres-makes.md) removed the parser's gaps, the lax `FOR UPDATE` and more.

- **Whether an error in an expression is met** is up to the plan, in SQL. PostgreSQL folds `1 / 0` even for a table with no
  rows, and drops `NULL + x / 0` without trying it. The generator [now fails on these too](bug-the-comparisons-passed-differences.md).
- PostgreSQL parses a whole multi-statement query before it runs any of it. We parse ahead only what follows a COMMIT,
  so that `INSERT ...; COMMIT; SELEC 1` commits nothing. Elsewhere the error undoes what came before it anyway, and parsing would
  cost every transaction.
- The parser's gaps are known from a list of phrases. A valid form that is not on it still gets 42601.
- A few things that PostgreSQL rejects are accepted, such as `FOR UPDATE` on the nullable side of an outer join.
- Metadata: `INTERVAL '1' MONTH` has no type modifier; PostgreSQL may report a modifier for a CASE that it has folded, and
  may flag a binary array as having nulls when it has none.
- No function makes a value of more than 64 MiB (54000), where PostgreSQL allows 1 GiB, and jsonb nests 100 deep (54001).
- A moving window frame is folded again for each row, except by `count` and by `min` and `max` of plain types. A wide frame
  over many rows is slow.
