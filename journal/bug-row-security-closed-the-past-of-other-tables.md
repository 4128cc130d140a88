# Row security on one table closed the past of all

Kind: bug. Area: security. Status: fixed.

An independent test of clients, run by a model, found that a reader's `CREATE SUBSCRIPTION` never copied a table, and `pg_dump --jobs` failed, if any other table had row security.

**Cause.** A shared snapshot reads the past, which was refused for the whole database. A snapshot's name is only a time, so it cannot be trusted more than `bucketbound.as_of`.

**Fix.** Such a role may read a moment if every table that had no row security then is still there and has none now. Its statements run as with `row_security = off`,
and in the past that refuses any table with row security, even through a view or a definer function. Applying unchanged policies would not do: a row that an `UPDATE` has hidden since would show.
Older nodes lack the rule for views, so it waits for format 13. It costs such a reader two more reads every 2 s.

**Test.** `row_security_closes_only_the_past_of_its_own_table`.

An independent test of the fix, run by a model, read a column that had since moved behind a policy. A dropped column now counts like a dropped table.
