# A database whose merchant had lost its ledger passed for a new one

Kind: bug. Area: operations. Status: open.

**Found by** an independent test of [the fix of the ledger](bug-a-merchants-ledger-had-a-file-applied-twice.md), run by a model. A merchant that had restored its ledger kept it, by a view on it or a table with the name of our copy, and later dropped it.
`migrate` applied every file again, and exited with 0. So it did if the merchant restored its tables without the ledger.

**Cause.** No ledger meant no file, whatever else the database held. And a take-over that could not drop the ledger gave up.

**Fix.** Before a database's first file, `migrate` asks it what other roles have made. If a merchant has made a table that a file names, or has dropped the ledger, the database is reported and left alone.
Makers are recorded from format 14, and the drop from 15. A ledger that cannot be made afresh is taken over as it is. Its defaults then run [as suspects](bug-a-merchants-code-ran-unasked.md).

To refuse every database that has tables and no ledger was weighed. That is how every import and most templates begin. To forbid the drop would break `pg_restore --clean`.

**Test.** `a_database_whose_merchant_has_lost_its_ledger_is_not_taken_for_a_new_one`.

**Cost.** One more query before a database's first file. A fleet whose merchants made the tables needs `--accept-unrecorded` on its first run.

**What is left.** A merchant that restores older tables beside the platform's ledger passes for current, and so does one that adds lines to a ledger which it still owns.
A run reads only ledgers, and cannot tell that from the merchant's own changes. `known_bug_a_merchant_restores_older_tables_beside_the_platforms_ledger` shows it.
