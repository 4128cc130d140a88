# A backup replaced its last good copy of a damaged database with an empty stand-in

Kind: bug. Area: history. Status: fixed.

**How it showed.** A database was backed up, and then damaged. Someone sent `DROP DATABASE`, which failed. The next backup reported success, and a node on it refused that database with XX001.
Its last good copy was gone, though a backup promises to fail rather than give that up.

**Cause.** After such a drop the owner keeps [a stand-in](bug-a-failed-drop-gives-up-a-damaged-database.md), which refuses every statement. But a backup runs no statement, so it was given the
stand-in as if that were the database. So was a backup whose moment came just before a drop that succeeded.

**Fix.** The owner tells a backup that the database is damaged, as it did before the drop. It costs nothing. A copy does run a statement on its template, and was already refused.

**Test.** `a_backup_keeps_its_last_good_copy_of_a_database_whose_drop_has_failed`.
