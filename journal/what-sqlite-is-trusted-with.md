# SQLite scans, joins, sorts and compares, and everything else calls back

Kind: decision. Area: sql. Status: current.

The typed pass writes SQLite's own comparisons and logic, because those are what let it use an index. All arithmetic, casts and
functions are calls into `values`, through one function that takes the routine's name as its first argument. A new connection then has
a dozen functions to register, not hundreds, and an index on an expression can name any routine. This entry lists what went wrong.

## Collations leak, and the cure hid indexes

Numerics are text with a collation, so that 1.0 equals 1.00. SQLite gives an expression the collation of any comparison inside it:
`CASE WHEN n > 0 THEN '1.0' END = '1.00'` would compare two strings as numbers. The first cure was `COLLATE BINARY` on every string
that is compared. Answers were right, and `id = 7 OR code = 'c9'` scanned the table, because SQLite skips its OR optimisation when
it sees a collation. Now a string gets one only if there is another inside it.

That was found by a test without a clock. It runs some thirty statements on 20,000 rows with a budget of 10,000 steps, which a scan
cannot meet (`what_an_index_could_answer_an_index_does`). It also showed three scans: an OR that compares a numeric,
`max` of a numeric, and a `date` column compared with a timestamp. The last two have been [dealt with](planning-without-statistics.md).

## Rows that are not in a table

`unnest`, `LATERAL`, the system catalogs and a writing `WITH` all need SQLite to read rows that we made. A virtual table would do it,
but needs `unsafe`, which we keep to the VFS. Instead the rows go on a shelf, SQLite walks a list of their numbers with its own
`json_each`, and asks for each cell. A table function's argument may look to its left, so this also gives `LATERAL`, which SQLite
lacks. A series of integers, the usual source of a bulk load, keeps no rows and uses rusqlite's `generate_series`.

## Depth is not only recursion

The parser limits its own recursion, but builds `1 + 1 + ...` and `int[][]...` in loops, and printing or dropping those trees
recurses. So the tokens are measured before parsing. `no_nesting_overflows_a_small_stack` runs two dozen shapes at fourteen depths on
a 1 MiB stack, and overflowed it in two places: our search for a column's name, and the printing of an array type.

Size can also explode with little depth. SQLite copies a `WITH` member for each use, and a subquery's output for each mention, so
forty levels that each use the last one twice make 2^40 nodes. The pass adds up what SQLite will copy, and refuses beyond 4 MiB.

## The parser's precedence is not PostgreSQL's

It reads `-2 ^ 2` as -4 and `~ 1 + 1` as `(~ 1) + 1`. Both were found by recording transcripts from PostgreSQL rather than
writing expected answers by hand.

## Damaged statements

A panic ends a node, so the transcript tests also run copies of each statement with words spliced in from others. 30,000 copies of each,
some ten million in four minutes, met no panic and no internal error. The
mutation is blind, so this says more about the parser and the typed pass than about running.

That run would not have noticed a hang or growing memory, so the test now watches for both: 60 s on one statement, or 2 GiB.
`BUCKETBOUND_FUZZ_SECONDS=600 BUCKETBOUND_FUZZ_SEED=1000 cargo test -p sql --test answers mutated -- --nocapture` tried 8,143,200
statements on one thread in the test profile, found nothing, and peaked at 41 MiB. Each runs with a budget of 200,000 steps.
