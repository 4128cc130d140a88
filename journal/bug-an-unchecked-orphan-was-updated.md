# An orphan that a replica had stored was updated unchecked

PostgreSQL checks even an unchanged foreign key if the transaction has written the row before. So a row that was stored without its parent
under `session_replication_role = replica` fails its next update with 23503. We let the transaction commit.

Noting each such row would slow the loads that use this setting. Instead a statement says whether its transaction has written that way,
which adds a flag to the peer format, and an update of an orphan is then refused. Other transactions pay nothing.
"An orphan that a replica stored is not updated unchecked" in `answers/cases/admitted.sql` shows it.

The session does not see `DISABLE TRIGGER`. That stays open: `known_bug_an_orphan_stored_with_triggers_disabled_is_updated_unchecked`.
