# The comparisons with PostgreSQL passed requests that differed

Kind: bug. Area: testing. Status: fixed.

| Test | Passed | Now |
|---|---|---|
| `generated` | Up to 1% of requests if one side met an error in an expression, even a write that the other side made, and any two errors about a row | None, but for two queries that are listed by their round, text and SQLSTATEs |
| `defined` | Any two errors, in up to 2% of requests, and an error of PostgreSQL's beside our `UPDATE 0` | None |
| `sequences` | A round ended, and passed, at a 40001 that was not for a conflict. The other generated tests counted any 40001 as a refusal | Such a round begins again in a new database, and passes only when it gets through. A conflict fails at once, since the session is alone |

PostgreSQL now runs without autovacuum, whose statistics would change its plans at a moment that the clock picks. And each round keeps an older transaction open there, or the
other rounds' timing would decide when the place of a dead row is reused, and so the order of rows and which error comes first.

A second reader has checked that older transaction, and finds the tests as strict as before. No seed, request, limit or comparison changed, and our side does not see it. It has a transaction id and no snapshot or lock, so no answer
of PostgreSQL's depends on it, except by the order of rows on disk. It fixes that order to one which PostgreSQL could give anyway, and it ends with its round.

## What they then found

Two requests of the usual seeds of `defined` failed. On 400 new rounds it was 107 of 34,564, all with two mistakes, of which we reported the other one. Fixed:

- `ON CONFLICT` looked for its index before the rest of the statement was bound, and before its constants were worked out.
- `ALTER TABLE` checked the rows after each operation. It now checks new `NOT NULL`s, checks and foreign keys last, in that order.
- A name that is taken was found too late in a new foreign key or column, and too early in a new sequence.

With nearly all of `generated`'s requests made writes, and more of their expressions made to fail, 62,704 requests showed two things in writes. An error in `RETURNING` hid
a duplicate key in the same row, and [a failing constant in a stored subquery](bug-writes-that-postgres-refuses-were-taken.md) was missed. Both are fixed.
"Of two mistakes, the one that PostgreSQL meets first" in `answers/cases/regression.sql` has the cases.

Seeds 700102, 820020 and 820057 no longer differ, in either generator.

## What new seeds still show

They fail the test, so that someone reads them.

- In 250,541 requests of `generated`, 54 queries and no write. In each, one side met an overflow or a bad cast in a value that the other's plan did not need.
  PostgreSQL does not define the order of evaluation, and its own answer changes with the plan. In 18 of them the error was ours. The plainest is `lag` of a value
  that fails in the last row: that one [has since been fixed](bug-lag-worked-out-a-row-that-it-never-reached.md).
- In those 400 rounds of `defined`, about 20 statements have two mistakes and get the other's SQLSTATE. Both sides fail and change nothing. Most are an `ALTER TABLE`
  of two operations, which PostgreSQL takes in three phases and a dozen passes. We did not copy those.
- In 120 more, one index was spelt otherwise, with the same meaning. PostgreSQL parses an index again when one of its columns changes type, and then casts each
  element of an `IN` list in place of the array. That is seed 7018.
