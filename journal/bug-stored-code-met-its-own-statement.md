# Functions were called too often, and triggers' writes went unnoticed

Kind: bug. Area: sql. Status: fixed.

[A check](the-check-of-groups-the-judge-and-locks.md#what-was-found) found two kinds of wrong answer in stored code.

## The number of calls

`WITH w AS (SELECT pay(n) FROM t) SELECT * FROM w LIMIT 1` paid for every row, and in PostgreSQL for one. SQLite makes all of a member's rows first. `EXISTS` and `SELECT INTO` stop early too.
Before `ALL (SELECT ...)` it is the other way round: PostgreSQL calls the function for each row.

Refusing these when they are planned would refuse every function that is VOLATILE only by default. So the plan says how many calls are sure, and a write in any later one gets 0A000: `bind/effects.rs`.
The first row is always sure, so `WITH p AS (SELECT pay()) ... LIMIT 1` still works.

## Rows that a BEFORE trigger has written

PostgreSQL fails a statement that comes to a row which its own trigger has written: 27000, or 21000 in an upsert. We compared the row's values after the triggers had run. That missed a row that was
written back unchanged, a later row whose own trigger then called the change off, and the row in an upsert's way.

Now such a statement watches its table, and hears the identity of each row that stored code changes there: `stored/overlap.rs`. A handler takes its block's rows out again.

Where a trigger writes *another* row of its statement, the outcome depends on which row comes first. PostgreSQL goes by their places on disk, and we by their keys. So that is refused.
