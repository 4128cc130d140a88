# An application's setting is NULL once it is undone

Kind: bug. Area: sessions. Status: fixed.

An independent test of clients, run by a model, found `current_setting('app.x', true)` NULL after `RESET ALL` or a rollback, where PostgreSQL has it empty. Without the `true` it gave 42704.

**Cause.** Undoing put an earlier copy of all the settings back, which lacked the name.

**Fix.** A session lists the names that it has ever set, and a copy that is put back gets those that it lacks. A rewind cuts the list, since the session may have run ahead of an error to a `SET`.
A transaction that changes a setting pays one comparison of lengths.

**Test.** `answers/cases/undone_settings.sql`.

## Stored code

The session never heard of a name that stored code set, and that an error, a handler or the end of a `SET` clause undid within the statement. The engine now lists the names that are new to its session, and sends each as a notice
that no client is shown. Notices already go with errors and commits, so no format changes. If the session has read on, the statement asks it to wait, as a `SET` in stored code does. That costs one more run for each session.

## Many names

The list stopped at 2 KiB, about 30 names, so that a pooled connection's old names would not use up the 4 KiB that travel with a statement. Now empty settings count neither there nor among a session's 256.
The list then had 48 KiB, and a further name got 54000. An independent test, run by a model, found that this ended a session after about 1,400 rows if a trigger named a setting for each. That had worked on a3d88760.

Now each name is kept as a hash of eight bytes, and only the session's memory bounds them. To forget the oldest would have brought the wrong NULL back.

**Cost.** Such a session's statements carry all the hashes, and count them as their own memory. A transaction that only sets a new name took 0.2 ms among the first 10,000, and 2.1 ms among the fifth (one run of the tests' build on a busy machine).
An owner of a3d88760 does not read the hashes, and gives NULL as it always did.

We did not leave them in the session, for a statement to ask about, because another database's code may not ask. It would have been refused for any name that was never set.

**Tests.** `an_undone_setting_is_empty_however_many_there_are` and `a_trigger_may_name_a_setting_for_each_row`.
