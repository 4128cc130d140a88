# An application's setting is NULL once it is undone

Kind: bug. Area: sessions. Status: open.

An independent test of clients, run by a model, found `current_setting('app.x', true)` NULL after `RESET ALL` or a rollback, where PostgreSQL has it empty. Without the `true` it gave 42704.

**Cause.** Undoing put an earlier copy of all the settings back, which lacked the name.

**Fix.** A session lists the names that it has ever set, and a copy that is put back gets those that it lacks. A rewind cuts the list, since the session may have run ahead of an error to a `SET`.
A transaction that changes a setting pays one comparison of lengths. The list stops at 2 KiB, or a pooled connection's old names would use up the 4 KiB that travel with a statement.

**Test.** `answers/cases/undone_settings.sql`.

## What is left

The session never hears of a name that stored code set and that was undone within the statement: `known_bug_a_setting_of_stored_code_that_failed_is_null`.
A handler and a `SET` clause could leave an empty value behind. An error would have to carry the names between nodes.
