# Deferred triggers and resumed procedures saw an earlier session

Kind: bug. Area: sessions. Status: fixed.

An independent test of the core, run by a model, found four ways. None needed a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A deferred trigger ran as the role of the last statement that had deferred one, so a check under row security missed rows | COMMIT brought only later settings | It brings the role and its privileges |
| Such a trigger stored an old `currval`, `statement_timestamp()` or `current_query()`, and wrote after `SET TRANSACTION READ ONLY` | The same | It brings those too |
| After a procedure's `COMMIT`, `currval` was the one from before the call | The session sent the first statement again | Each later transaction gets the session's draws and settings. So those are no longer refused there |
| A deferred trigger's warnings were lost at that `COMMIT`, if the session held an advisory lock | They came with the answer of the lock's check, which was dropped | All answers are heard |

Every COMMIT has a later `statement_timestamp()`, and we did not want each to pay for one more statement. So a database that has deferrable triggers says so with each write in a block: `Aside` in `steering.rs`.

**Cost.** Such a block's COMMIT has one more statement for each database that it wrote. A procedure's later transactions carry all settings.

**Tests.** The last two cases of `answers/cases/late_settings.sql`.
