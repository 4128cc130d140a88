# DROP ROLE orphans objects, privileges and policies

Kind: bug. Area: security. Status: open.

A review of the regression scripts' differences found that `DROP ROLE` succeeded where PostgreSQL gives 2BP01.

**Cause.** Only a database knows which roles it names, and `DROP ROLE` asked none.

**Fix.** It asks the session's database, those that its transaction has defined things in, and those that the role has a grant on. That is one read of each in turn, and it fails if one is out.
Only a database that names the role, or that the transaction has changed, is checked again inside the transaction. So a drop still arrives whole, and a revoke before it counts.

It passes over a database on which the role has been granted `CREATE`. The manual has always offboarded a merchant with a bare `DROP ROLE`, and any merchant could have stopped that by making a view.
A grant on a database is no obstacle, for the same reason.

**Tests.** `answers/cases/owners.sql`, and `front/leaving.rs`.

## What is left

A role with no grant on a database, such as a group, can own things there unseen: `known_bug_drop_role_misses_a_database_that_the_role_has_no_grant_on`. So can one whose first privilege commits during the drop.
Asking 40,000 databases would load every one. The fix to try is a table in `pg_access` of the databases that name each role. Every grant, copy and restore would have to write it, and an upgrade to fill it.
