# More cliffs in what ORMs send

Kind: decision. Area: speed. Status: current.

**The problem.** [The first generator](ten-cliffs-in-ordinary-queries.md) left five known gaps in 300 statements. It had only integer keys, and its budget allowed a large statement 3,000 steps for each of PostgreSQL's rows, since a step counts as tens after a sort.

## A finer measure

Dev builds now also count steps without that surcharge (`account::likely_steps`). The budget is 40,000 steps and 100 for each row that PostgreSQL's plan handles, at any size. We take that for ten times its work, from 20 ns a step and 200 ns a row. It is a count, and was not checked against a clock.
Every statement runs over integer keys, and over uuid keys with wide rows in heaps. `orms/shapes.sql` adds about 220 statements, written by a model in the manner of Django, Rails, SQLAlchemy, Prisma, Hibernate and reports. They were not captured from those frameworks.

The first run had 47 of 458 statements over the budget or failing on one layout or both. Four of those were the test's own faults. Sixty-three more were written after the first fixes, and 13 of those were over.

## What was changed

The last column is how many budgets it took, with integer and with uuid keys. Each is now within one. The changes were made in two batches, and not measured one at a time.

| Shape | What SQLite is told now | Before |
|---|---|---|
| A left join to a summary that nothing reads | It is dropped, if its ON gives every key of the `GROUP BY` or `DISTINCT` | 64, 97 |
| A page with such a join that only outputs read | Each output looks its one group up. Only if the other key is unique, or a large group could be made once for each of its rows | 11 |
| A summary beside rows that `ANY`, `OR` or a range finds | One function, `finder`, now says what an index finds. `DISTINCT ON`, windows, `UNION ALL` and a `WITH` that has one reader take those rows' keys too | 14 to 38 |
| A left join to a summary in a `WITH`, ordered | As for a subquery, it is made to look large | Stopped at 42 |
| `a LEFT JOIN (b JOIN c)`, which is SQLAlchemy's many-to-many | Two left joins, the first with an `EXISTS` | 8 to 41 |
| `IN (a whole table)` beside a few rows | `EXISTS` | 3 to 27 |
| `IN (groups)` beside a few rows | Their keys go into it | 23 to 30 |
| `EXISTS` in brackets, with a list, or inside another | Its keys become a condition on the outer table, as for a bare one | 6 to 64 |
| A left join that `lower(email) = $1` makes an inner one | That the column is not NULL | 25, 44 |
| A page of one status, of a range, or of a broad `IN` | It first tries the other plan on 1,000 rows | 2 to 23 |
| A page of a join, in the order of both tables | The first key's table is outermost | 22 with uuid keys |
| `UPDATE ... FROM (VALUES ...)`, unless the key is one integer | Its `GROUP BY` no longer tempts it to walk the key | 2 to 5 |
| `lower(email) LIKE 'a%'` on an index of that | Bounds, as for a column | 7, 17 |

**For the page of one status we first meant to have ANALYZE note the commonest value.** Plans could then be pinned to it. But the catalog is in every plan's key, and a queue's commonest status changes as it fills and drains. Each change would be a change of definitions in the midst of ordinary writes, and a stale note walks the whole table.
The try needs no statistics and no format. It costs a count of up to 1,000 index entries, a second lookup of each row of the page, and a longer EXPLAIN.

**Not chosen:** making every summary lateral, which keeps each row on the shelf; and `EXISTS` for every `IN`, which loses the plan that begins with a short list.

**What went wrong.** A summary that had been given a few rows' keys holds a copy of the outer table, under the same alias. Postponing an output then took the outer column for the copy's, and three statements failed. Such a summary is now left as it is.
And an `IN` whose list had a `LIKE` passed for a broad one, so its page was tried for nothing, at up to three budgets. Only fresh seeds showed it.

## What it meets

`answers/rewrites.rs` compares 1,500 generated statements with PostgreSQL, over NULLs, duplicates, numerics of several scales, both layouts, a policy, a `security_barrier` view and `nextval`.
Nothing is dropped, copied or tried twice in a query that is volatile or has a locking clause. A table behind a policy, and a partitioned one, is never taken to have an index that finds few rows. Nothing is stored or sent anew.

## What is left

**The goal is missed.** Four of the first five gaps are closed. Of 223 written statements 14 are over the budget, and of the 300 usual seeds 3. They are marked `slow`, and their answers are still compared. Of 1,000 fresh seeds (from 5,000), 9 were over on one layout or both, and no answer differed.

| Shape | Budgets | What stands in the way |
|---|---|---|
| A page of `DISTINCT ON` | 40 to 51 | It is a window and then a sort, which cannot stop early |
| `EXISTS` on a column with no index, under a small `LIMIT` | 20 to 48 | PostgreSQL scans for each row and is lucky. We build an index first |
| A page of a `UNION ALL` whose order is not among the outputs, or of an inner join to groups | 9 to 12 | Not begun |
| All rows of a range with one bound, ordered or grouped by another index | 2 to 12 | The size of the range. A wrong guess would sort a whole table that now streams |
| One status under `FOR UPDATE`, `DISTINCT`, `min` or `max`, and those two under any broad filter | 5 to 10 | The try does not know rows that others have locked. The rest is not begun |
| `EXISTS` over a range, and `LIMIT 1` of a broad `IN` with no order | 3 to 7 | Which table is the smaller |
| A few rows' page after a key, written `a < $1 OR (a = $1 AND id < $2)`, or a page of a `LIKE` prefix beside a lateral join. Only fresh seeds have these | 3 to 5 | Not traced |
| `NOT flag` on an index, two `LIKE`s of `upper()`, and a window over a heap | 1.0 to 1.5 | |

An independent check, run by a model, found no wrong answer in 24,000 statements of its own. It found three more that take over a second on 2,600 rows in a dev build: a `numeric` column matched to an integer one in `EXISTS`, the same in a left join to a `UNION` or to grouping sets, and a `FULL JOIN` to two joined tables.

**A whole heap in the order of its key is still slower than 0.2.0's clustered table.** It is within the budget, which counts no pages. With 200,000 rows of 440 bytes, release builds run in turn on a busy machine took 540 to 2,277 ms (e8630075), against 96 to 291. Each row is on another page. A scan and a sort should be quicker, but would need room for the whole table, and keep a cursor from its first row.
