# A reader of a fleet table outlasted a new policy

Kind: bug. Area: security. Status: fixed.

An independent test of e8630075, run by a model, opened a transaction, read a fleet table, and then gave a merchant's table a policy. The transaction went on reading the hidden rows for as long as it stayed open.

Such a transaction reads every database as of one moment, and so went by that moment's policies. An ordinary one is also held to the present's, by comparing the two.
An owner now makes the same comparison for each database of a scan that has changed since the moment, and the query gets 40001 if other policies would bind it. Both use `node/src/txn/rights.rs`.

A closed database that has not changed costs nothing more, and neither do the platform and roles that bypass row security. A long first query gets 40001 too, if a policy of its table changes before its database is read.

The test is `a_new_policy_binds_an_open_transaction_that_reads_a_fleet_table`.
