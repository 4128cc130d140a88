# A reader slowed and filled a shared database with advisory locks

Kind: bug. Area: security. Status: fixed.

An independent test of e8630075, run by a model, gave a merchant `CONNECT` on a shared database. Its advisory locks made other merchants' writes ten times slower, and filled the database's 8 MiB.
A lock is a row, so each recalled every copy. `CONNECT` counts as a right to write, since something may be granted inside.

In a shared database a lock now needs the right to write some table there. It is refused before anything changes, so no copy is recalled. A role that may write could do the same harm with rows.
Keeping locks out of the copies would have served the reader too, but a version would then no longer name one image.

The test is `only_a_role_that_may_write_a_shared_database_stores_an_advisory_lock_there`.
