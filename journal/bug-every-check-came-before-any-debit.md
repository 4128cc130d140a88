# Every check of a balance came before any debit

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it showed.** `SELECT debit(account, cents) FROM due WHERE balance(account) >= cents` committed a balance of -80, where PostgreSQL leaves 40. So did an `INSERT ... SELECT` whose BEFORE trigger made the debit.

**Cause.** To let a function change a table that its caller reads, we gather all of a query's rows first, and make the select list's calls afterwards. A VOLATILE function in WHERE
belongs between those calls, but ran during the gathering. One that is a single query in SQL was even pasted into the statement, and so was no call at all.

**Fix.** There are three parts.

| Part | Does |
|---|---|
| `writes_between_rows`, in the binder | Beside a select list that may write, or a BEFORE row trigger that may, a VOLATILE function that reads a table is always called, and never pasted in |
| `LateRows::conditions` | For a query of one table that neither groups, sorts nor limits, such conditions are tested row by row with the select list, and SQLite gives only columns. That gives PostgreSQL's answer |
| `stored/lead.rs` | For every other shape it notes which tables the calls met while each row was gathered. If the work for an earlier row then meets one, and either side wrote, the statement gets 0A000 |

**What else we considered.** Firing BEFORE triggers while the query is still open would give PostgreSQL's answer for writes too. But a trigger could then no longer change a table that the query reads, nor undo a write in a handler,
and those are far more common. The watch goes by tables, so it also refuses a function that reads one column of a table whose other column the trigger writes. Declaring that function `STABLE` is the remedy, and the hint says so.

**What the first fix got wrong.** An independent test of it, run by a model, found that the query still worked out the other outputs, and the calls' arguments, for rows that the late conditions then rejected.
So it drew numbers and sent notifications for them. It also found that a function in FROM was still pasted in.

**Cost.** Two more borrows of the context for each row of such a statement. Statements without stored code do no more work.

**Test.** The first three cases of `answers/cases/turns.sql`.
