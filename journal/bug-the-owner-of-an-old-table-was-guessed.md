# The owner of a table from 0.2.0 was guessed

Kind: bug. Area: security. Status: fixed.

0.2.0 did not record who gave a table row security, so we [went by whom its policies named](bug-a-grant-on-a-database-lifted-row-security.md). An independent test of e8630075, run by a model, made both guesses wrong.
A merchant's sum of its own table went from 123 to 100, with no error. And a merchant read the administrator's table whose policy named only a clerk, and then made it its own.

No record says whose such a table is. So now every role with `CREATE` gets 42501 from it until an owner is named, unless `FORCE ROW LEVEL SECURITY` makes the answer the same either way.
`bucketbound_tables_without_owner()` lists the tables, and `upgrade` prints the command that asks every database. It cannot ask them itself, since it has the bucket's keys and no login.

The cost is an outage of those tables for merchants and the platform's role, if the operator skips that step. We had turned this option down for that reason. But an error is seen at once, and a wrong sum is not.

The test is `row_security_with_no_owner_on_record_refuses_roles_with_all_on_the_database`, on a bucket that 0.2.0 wrote.
