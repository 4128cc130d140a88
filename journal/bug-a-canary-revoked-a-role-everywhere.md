# A canary revoked a role's grants on every database

Kind: bug. Area: operations. Status: fixed.

An independent test of the tools, run by a model, found that `migrate --canary 1` of a file with `DROP OWNED` locked that role out of all databases.

That statement had come to revoke grants on databases, as PostgreSQL's does, but `migrate` did not count it as a change of roles. It now refuses it.

The test is `a_file_must_stay_in_its_transaction_and_its_database`.
