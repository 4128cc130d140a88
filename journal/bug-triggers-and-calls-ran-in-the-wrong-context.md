# Triggers and functions ran too often, too seldom, or as the wrong user

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `WHEN (pg_trigger_depth() = 0)` held under a cascade, and a BEFORE trigger there failed or missed rows for want of the caller's rights | Only the firing of BEFORE triggers counted as the key's action, and nothing changed the user | All of the change to a referring row is the action, and it runs as that table's owner |
| `UPDATE OF` a generated column did not fire when a BEFORE trigger changed its input | Only assigned columns and theirs counted | With a BEFORE UPDATE row trigger, every generated column counts, as in PostgreSQL |
| `EXECUTE ... INTO` issued one invoice of three | It stopped at the row that it kept, as a plain `SELECT INTO` does | It runs the whole query |
| An `INSERT` that was sent again used up a gapless number, in a WITH member that nothing read | A writing statement's members were all run beforehand | One that calls stored code runs when it is first read: `run/member.rs`. A condition that reads no row is tested before it |

The last needed a second step. SQLite tests such a condition early only if it has no subquery, and `WHERE NOT EXISTS (...)` is the usual form. So it is also written as a first entry of FROM.

An independent test of the fix, run by a model, found two places where waiting was wrong. Beside an upsert the member saw its own statement's rows, and in a join it was skipped where PostgreSQL runs it.
So a member waits only if no reader joins it and nothing upserts. In a join, PostgreSQL's choice follows its plan, and we always run it.

**Test.** `answers/cases/turns.sql`.

A later independent test, run by a model, got 40001 for ever from a cascade into another role's table. The engine asked for that owner, and the session looked up only the owners of views and functions. `Rights::lending` now lists such tables.
