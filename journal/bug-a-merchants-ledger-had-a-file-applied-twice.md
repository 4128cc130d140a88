# A merchant's own ledger had a file applied twice

Kind: bug. Area: operations. Status: fixed.

An independent test of e8630075, run by a model, had a merchant restore its own dump, delete a row of its ledger, and get a credit again. `migrate` exited with 0.
Another merchant made its ledger with a trigger. `migrate` took the table over and kept the trigger, which later swallowed each new row.

Each file's transaction took the ledger over, and so believed whatever its last owner had left. Now no file is applied by a ledger that is another role's, or that is anything but a plain table.
The survey reports it, and the file's own transaction checks again. Such a ledger is not even read if it is a view or has row security, since that would run the merchant's code.

Refusing every such ledger would have failed each run after a merchant's restore. So one that lacks no file is taken over, by making the table afresh: with every row there, none can have been taken out.
`REASSIGN OWNED` and stored code could also have passed a merchant's ledger off as `postgres`'s, and may not now.

A survey costs one more query of `pg_class` for each database. A file's transaction has that in the place of an `ALTER TABLE`.
A merchant that owns its ledger can still drop it, or add the row of a file whose text it knows, before any run has seen it. Its database then looks like a new one, or a current one, and only `--status` may show that by its schema.

The tests are `a_merchant_cannot_have_a_file_applied_twice` and `no_file_is_applied_by_a_ledger_that_could_lose_a_line`.
