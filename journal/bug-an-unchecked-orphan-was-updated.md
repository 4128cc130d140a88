# An orphan that a replica had stored was updated unchecked

Kind: bug. Area: sql. Status: fixed.

PostgreSQL checks even an unchanged foreign key if the transaction has written the row before. So a row that was stored without its parent
under `session_replication_role = replica` fails its next update with 23503. We let the transaction commit.

Noting each such row would slow the loads that use this setting. Instead a statement says whether its transaction has written that way,
which adds a flag to the peer format, and an update of an orphan is then refused. Other transactions pay nothing.
"An orphan that a replica stored is not updated unchecked" in `answers/cases/admitted.sql` shows it.

`DISABLE TRIGGER` had the same effect, and the session did not see it. A key is checked again only after `ENABLE TRIGGER`, so either statement now sets the flag. An orphan is also not updated while its
parent's triggers are off, since its transaction may have stored it and then deleted the parent. "An orphan that was made while triggers were off is not updated unchecked" shows both.
