# Clauses that were ignored, and checks that PostgreSQL makes

Kind: decision. Area: sql. Status: current.

## The problem

Of 22,722 statements from an outside suite, 256 got another answer than PostgreSQL's and 427 another error code. Our
[generator](holding-answers-to-postgres.md) showed none, because it writes only valid statements, and each in one way. We had
once run PostgreSQL's regression scripts by hand, and had thrown the runner away. This entry is about queries and values;
definitions, names and the catalogs were mended beside it.

## Measuring first

The runner is now a test, for any folder of psql scripts:

```sh
SCRIPTS=folder SETUP=setup.sql REPORT=report.txt cargo test -p bucketbound --test answers scripts -- --ignored --nocapture
```

It keeps the two databases alike, so that one difference is counted once. What we refuse is not sent to PostgreSQL, what fails
here is only tried there and undone, and inside a block each statement has a savepoint. It compares rows, tags, column names,
types and modifiers. We gave it 207 scripts of `src/test/regress/sql` from PostgreSQL 15.18's source, with their data files
inlined and `test_setup.sql` as the set-up. We left out those on locales, encodings, psql and huge numbers. None of their
text is in this repository. Measured, on a busy machine, in about four minutes a run:

| | c31a4db | dd6c6d5 |
|---|---|---|
| Statements | 38,342 | 39,244 |
| Same | 20,928 | 21,681 |
| Refused | 16,288 | 17,467 |
| Other rows, types or tags | 265 | 38 |
| Only PostgreSQL failed | 252 | 8 |
| Only we failed, and not with 0A000 | 157 | 15 |
| **Different answers in all** | **674** | **61** |
| Another error code | 446 | 35 |

The first run lost six scripts to a server that hung up at login, and met one 40003. We did not find out why, and neither
came again. These are the statements that we fixed against, and they are not the outside suite, so the second column flatters
us. Much of the gain is refusals. **61 is above the goal of 25.** [A second look](a-second-look-at-answers.md) brought it to 35. The 61 were:

| Count | What |
|---|---|
| 16 | Oids, file numbers and TOAST tables, which describe PostgreSQL's storage |
| 13 | The catalogs' rows about the catalogs themselves, and the types of a few of their columns |
| 11 | `PREPARE TRANSACTION` in a failed block: 25P02, where PostgreSQL rolls back |
| 4 | An order that the query leaves open: ties in a window, or rows after a `CLUSTER` that we refused |
| 4, 4, 3 | The spelling of a view; `GRANT` on a missing schema; a malformed verifier as a password |
| 6 | One each, such as `1 / 0` in a branch that no row takes, and a pattern that PostgreSQL finds too complex |

None is about what a table holds. Of the 35 codes, 25 come from psql's variables, which the runner does not fill in.

## Who says what is a syntax error

Our parser reads a dozen dialects. It takes what PostgreSQL does not (`SELECT DISTINCT FROM t`, a column named `order`) and fails
on some of what it does. We had a list of phrases that turned its failures into refusals, and the list had no end.

| Option | For | Against |
|---|---|---|
| A longer list | Nothing to add | Says nothing about what is wrongly taken |
| `pg_query`, PostgreSQL's parser in C | Exact | Not tried: its bindings are generated with libclang, and we promise a build with only Rust and a C compiler |
| `postgresql-cst-parser`, tables made from PostgreSQL 17's grammar | Pure Rust, exact but for the version | Its lexer panics on `{`, `..` and `U&'a'`; our mutation test found that in its first run |

We took the last, as a judge only. It never sees the client's text, but an outline that our own lexer writes, in which all
strings, numbers and names are alike and the keywords added after version 15 are names. A test gives it every pair of odd
characters. It adds about 65 µs to the 10 µs that parsing a short UPDATE takes (measured in the test profile), once for each new
template. Its trees are dropped by recursion, so it is not asked about statements of over 4,000 tokens. With every keyword of
either parser in eight places (9,576 statements), the only name read wrongly was `default`.

## What the scripts did not find

The regression scripts are mostly about what we refuse. Reading the binder for what it skipped found more, and worse.
`bind/clauses.rs` now takes each large syntax node apart field by field. We then wrote 566 statements against what we had read:
176 differed. They and a second batch of 272, of which 13 differed, are `crates/bucketbound/tests/answers/cases/checks.sql`,
less those that still differ and those that count draws from a sequence. The bugs are in [bugs-found.md](bugs-found.md).

Two causes made many of them:

- **Expressions are matched by their SQL,** and a cast that needs no work left the SQL as it was. So `GROUP BY a::bigint` passed
  for `GROUP BY a`. Such a cast now leaves a comment, but only in outputs and keys: conditions, and so plans, are as they were.
- **The binder knew a relation's columns, and not what it was.** FOR UPDATE, LATERAL and recursion each forbid some kinds of
  relation in some places. An entry of FROM now has a kind.

`SET id = id + 1` was the one difference that touched stored rows. Whether it meets a duplicate depends on the order of the rows
on PostgreSQL's disk, which we cannot know. Where our order meets one that a later row would have cleared, we now refuse.

## Odd arguments

The values suite drew its arguments at random from short lists. It now has longer ones, and gives every argument of every
overload each value in turn: about 54,000 calls. `SEED=5 SCALE=6` and `SEED=2 SCALE=4` (`cargo test -p values --test postgres`),
about a million calls each, found the rest of what is listed.

## Differences that remain

[The second look](a-second-look-at-answers.md#differences-that-remain) has the list.
