# A second look at SQL answers

Kind: check. Area: sql. Status: done.

## The problem

After [the first pass](checks-that-postgres-makes.md), PostgreSQL's regression scripts still showed 61 different answers. They were
the statements that we had fixed against, so they could not say what else was wrong. And every tenant could now reach a new
dependency that is known to panic. So the code was read again, in order to break it. All figures are measured, on a busy machine.

## Can a client crash the grammar?

We found no way. `postgresql-cst-parser` 0.2.0 has three kinds of hazard:

| Hazard | Why it is out of reach |
|---|---|
| Its lexer and tables panic on a token that they do not expect | An outline has a closed alphabet. A script over the crate's source showed that all 491 keywords and 727 rule names have an entry, and that no state's row runs past its table |
| It drops its tree, and builds a second one, by recursion | The deepest trees of 4,000 tokens fitted in 1 MiB, half of a thread's stack. For margin it now sees at most 128 open brackets. The mistake that we append to stop the second tree was `)`, which `CREATE RULE ... DO (` could take in, and is now a comma |
| Nothing can stop it, and it was not charged to the account | This one was real: 4,000 `+` signs took 50 ms on a serving thread. It now sees no run of over 63 signs, and is paid for before it begins. The worst inline run fell to 8 ms |

`HOSTILE_SEED=77 HOSTILE_ROUNDS=150 cargo test -p sql --test hostile grammar` gave the engine 3 million runs of odd pieces. A
throwaway copy of the mutation test, fed the regression scripts, gave it 4.2 million statements more on a 1 MiB stack. None
panicked or met an internal error, and none of the latter took over 300 ms. **A new version of the crate needs these checks again.**

## Statements that nobody had fixed against

We wrote four scripts about stored data: casts on assignment, keys, upserts, `WITH` that writes, `ALTER TABLE`, and what ORMs send.
They were aimed at what looked weak, the known differences included, so the rate is no estimate for an outside suite. A difference
that leaves other rows behind is counted again in each statement that reads them. Each script was first run after the fixes for
those above it.

| Script | Statements | Different at first | After the fixes |
|---|---|---|---|
| Assignment, keys, ALTER, ORMs, the reported samples | 561 | 27 | 11 |
| Writes of several parts, literals, odd names | 177 | 1 | 0 |
| Parts that meet, deferred keys, settings | 212 | 14 | 8 |
| Changes of type under checks and defaults | 35 | 0 | 0 |
| **All** | **985** | **42 (4.3%)** | **19** |

What they found is in [bugs-found.md](bugs-found.md), and the cases are in `answers/cases/constants.sql` and `constraints.sql`.
The generators, at seeds that had never been run (`SEED` and `ROUNDS` of `cargo test -p bucketbound --test answers`):

| Generator | Seeds | Requests | Different |
|---|---|---|---|
| Queries and writes | 900000 + 300, 820000 + 100 | 100,221 | 0, and 21 errors that depend on the plan |
| Definitions | 700000 + 200, 820000 + 100 | 25,870 | 5. Three are fixed, and two are the spelling of an index's condition |
| Sequences | 820000 + 100 | | It stopped at 820020, on a needless 40001 that is not fixed |

## Constants

PostgreSQL works out constants while it plans, so `UPDATE t SET small = 99999` fails even if no row matches. We lift literals out
of statements and share plans, so a plan cannot hold their values.

| Option | For | Against |
|---|---|---|
| Leave it | Nothing to do | A statement writes where PostgreSQL's fails |
| Make a plan for each set of literals | Exact | Gives up the plan cache |
| The plan lists its constant expressions, and each run works them out first | Costs nothing if there are none, as in a payment | We must know which ones PostgreSQL discards as dead |

We took the last, and list only what is sure to be alive: `CASE WHEN $1 = 0 THEN 0 ELSE 10 / $1 END` must go on working.

## Two things that cannot be matched, and are refused

**A power that is halfway between two last digits.** PostgreSQL keeps about eight digits more than it shows, so at a tie its own
errors decide. We refuse if twelve more digits are a tie, which by chance is one call in a trillion. Ordinary whole exponents never come here.

**Groups that depend on the order of alternatives.** A pattern with both is now also compiled with its alternatives reversed, and
refused if that way gets further sooner. Of 10,000 random patterns over three letters, 8,398 agreed, 1,597 were refused for this or older
reasons, and 5 still differed.

## A row that breaks a `NOT VALID` key

PostgreSQL checks an unchanged key if the transaction has written the row before, so such a row can be updated only once. We note those rows
beside the deferred checks, and fail likewise. Rows written before the key was added have no note, so in that transaction the update is refused.

## A prepared statement in another time zone

PostgreSQL keeps the zone in which it last parsed the statement, and parses again after any change to its tables, so neither zone is always right.
A run whose literals mean something else than when it was prepared is refused.

## Differences that remain

The regression scripts now show **35** in 39,244 statements, which is still above the goal of 25. None is about what a table holds.

| Count | What |
|---|---|
| 16 | Oids, file numbers and TOAST tables. psql reads these columns, so they cannot be refused |
| 13 | The catalogs' rows about the catalogs themselves, and the types of a few of their columns |
| 4 | An order that the query leaves open |
| 2 | A `search_path` of one space is shown as empty; a pattern that PostgreSQL finds too complex |

With `TEMP`, `EXPLAIN`, partitions, schemas and roles edited out, so that more of their statements run, they showed 68 in 38,463, and
one query over ten million rows got no answer in a minute. Most of the extra ones are ties, clocks and `random()`. Four met the limit on
memory, six cast to a table's row and have since become refusals, and one groups by a `USING` column whose type the join widens.

These, which the scripts do not show, **can change what is stored**:

- An `UPDATE` that moves unique keys past each other, or a `WITH` whose parts do, may succeed where PostgreSQL meets a duplicate.
  There it depends on the order of the rows on disk, or of the plan. To refuse it would break `SET position = position - 1`.
- An error in a constant is missed in a subquery, behind a complex test, or beside a NULL parameter. `INSERT ... SELECT 99999` may draw an id before it fails.
- `'now'` or `'today'` in a prepared statement is read when it runs. PostgreSQL keeps the moment at which it last parsed the statement.
- The rare patterns above, and `\y` beside a combining mark.

And these cannot:

- After ALTER TYPE, an index's condition with `IN` is spelt with other casts (definitions, seeds 700102 and 820057).
- Redefining a sequence under a savepoint, drawing, rolling back to it and drawing again, makes COMMIT fail with 40001 at every try.
  The replay redefines a counter that has moved on, and so draws other values.
- `t.count` for `count(t)` is 42703; `CAST(x AS t)` for a table `t` is 42704 in a statement that reads no table; a column in `LIMIT` is 42703.
- `SELECT 1 a, 1 a ORDER BY a` is called ambiguous, and `public.x.a` is taken where `x` is an alias.
- A set's rows are all made before any is read, so an endless recursion under a LIMIT in a statement that writes is 54000.
