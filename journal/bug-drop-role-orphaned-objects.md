# DROP ROLE orphans objects, privileges and policies

Kind: bug. Area: security. Status: fixed.

A review of the regression scripts' differences found that `DROP ROLE` succeeded where PostgreSQL gives 2BP01.

**Cause.** Only a database knows which roles it names, and `DROP ROLE` asked none.

**Fix.** It asks the session's database, those that its transaction has defined things in, and those that the role has a grant on. That is one read of each in turn, and it fails if one is out.
Only a database that names the role, or that the transaction has changed, is checked again inside the transaction. So a drop still arrives whole, and a revoke before it counts.

It passes over a database on which the role has been granted `CREATE`. The manual has always offboarded a merchant with a bare `DROP ROLE`, and any merchant could have stopped that by making a view.
A grant on a database is no obstacle, for the same reason.

**Tests.** `answers/cases/owners.sql`, and `front/leaving.rs`.

## Databases that it has no grant on

Asking 40,000 databases would load every one. So `pg_access.mentions` lists those in which a definition has named each role, or was made by it. A merchant's definitions in its own database are left out.
The row commits first and by itself, so a migration does not become a transaction across databases: `drop_role_looks_into_a_database_that_the_role_has_no_grant_on`.

**Cost.** Such a definition makes a leased read of the roles for each role, and one commit there the first time. It gets 40001 while the roles cannot be read.

## Copies, and earlier releases' databases

A copy or a restore first asks its template which roles it names, and stores those mentions. That is one leased read, and a commit for each such role. A drop fails as soon as nine databases name the role, so it does not visit every copy of a template.

Nothing was listed for an earlier release's definitions. The first `DROP ROLE` after the upgrade is finished surveys all databases, 128 at a time, and keeps its place in `pg_access.survey`.
Until that has ended, a database that is out fails every `DROP ROLE`. One of 2,500 small databases took 2 s on two nodes. A new cluster needs no survey. Asking every database at each drop of an older role would have made each offboarding load the fleet.

A grant does not lock its role. If the role is dropped before the grant commits, that is for nobody, as the manual says of a database that is passed over.

**Tests.** `sim/tests/roles.rs`, and `drop_role_finds_what_an_earlier_build_gave_the_role`.
