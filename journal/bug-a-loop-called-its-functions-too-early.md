# A loop called its query's functions too early

Kind: bug. Area: sql. Status: fixed.

An independent test, run by a model, left this as a lead, and a comparison with PostgreSQL 15 confirmed it.

**How it showed.** `FOR r IN SELECT charge(id) FROM t LOOP ... EXIT ...` charged every row. A function that read what the body wrote saw none of it.

**Cause.** A loop ran its whole query first, since SQLite has no snapshot that would keep the body's writes from a scan. PostgreSQL fetches ten rows and then fifty at a time, or one at a time where the code may commit.

**Fix.** Such a plan already gathered its rows first and made the calls afterwards. The loop now keeps the gathered rows, and makes the calls in PostgreSQL's batches.
`COMMIT` and `ROLLBACK` finish the remaining rows first, as they do there, so a paused frame has the same form as before.

**Test.** `answers/cases/loops.sql`.

## The other calls

That fix left every call that SQLite makes: in `WHERE`, `CASE`, a subquery, a view, `WITH` or `UNION`, and `nextval` anywhere. Two more finds had the same cause. `currval` beside `nextval` was gathered with the early columns, and stood still. And a loop `FOR UPDATE` ran for rows that its body had deleted, which PostgreSQL passes over.

| Option | Why not, or why |
|---|---|
| Keep SQLite's scan open while the body runs | The scan would see the body's writes, which is a worse wrong answer |
| Refuse a loop whose body changes a table that its calls have read | It refuses `WHERE balance(id) > 0` with a body that posts to that account, which is right today |
| Make every call late | A call in a join or a subquery decides which rows there are |
| **Make more calls late, and watch the rest** | Chosen. Nothing is refused unless the difference could show |

A loop's query is now planned as such. Sequence calls, `CASE`, `coalesce`, `AND` and `OR` in its select list wait for their batch, as does the `WHERE` of one table, and a key may be a column's number.

`stored/unfetched.rs` notes each other call, draw and row lock under the number of its row. If the body changes a table that calls have read, those that fall due are made again and must give the same results. That doubles their cost, only in such loops, and past 50,000 calls the loop is refused instead. An effect for a row that is not due is refused once the body meets it or leaves.
A call that SQLite makes before its first row, as under a sort, counts as due at once: PostgreSQL does the same whenever its plan sorts.

A loop or a cursor that locks hears of each changed row, so `UPDATE` and `DELETE` take their general paths while it has rows left. A handler that undoes a change takes it back. With `LIMIT`, PostgreSQL would fetch a further row in place of a lost one, so that is refused.

**What it meets.** Repeated calls run with the caller's rights, inside the same statement, so replays, the feed and failover see nothing new. They may not write. A `COMMIT` fetches all that is left, so a paused frame has the same stored form. Locked rows of partitions are named by their root.

**Test.** Two cases of `answers/cases/loops.sql`, in which 44 requests got other answers before.

## In a database without stored code

A `DO` there still ran for rows that its body had deleted. We first blamed the size of its batches, wrongly. Writes told the loop of changed rows only if the schema had stored code, and every test had created a function. They now tell any code that is running. The last case of `loops.sql` has none stored.
