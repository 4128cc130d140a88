# An open transaction read on after a revoke

Kind: bug. Area: security. Status: fixed.

Rights are stored with the rows, so a transaction went by those of its snapshot for as long as it stayed open.

| Option | Outcome |
|---|---|
| Move the transaction to the newest version when rights have changed | Its earlier reads run again there. An unrelated `GRANT` would give a long report 40001, and a revoked role would get 40001 and not 42501 |
| Judge each statement by the present alone | That denies a transaction its own grants, and its own new tables |
| Mark the file's header at each change of rights | It needs a new format, and would miss the changes that the last release makes |
| **Deny what the snapshot allows and the present does not** | Chosen |

Before a step of a role that is no superuser, the owner compares the snapshot with its newest durable version. If those are the same, that is all. Otherwise it looks up the present's schema, which is cached,
and reads two small rows if the database has grants inside it. Only if the rights or definitions differ does the engine get both versions, and it consults them wherever it checks a privilege, in stored code too.

A new policy may use columns that the snapshot lacks, so a statement that it would bind gets 40001. Earlier steps are replayed without this check, since they have been answered.
An open cursor goes on, as in PostgreSQL.

## An owner that has been replaced

It knows nothing of a revoke that its successor has committed, and a snapshot needed confirming only once.

| Option | Outcome |
|---|---|
| Confirm each step | Every read of an open transaction would wait for the bucket, where only its first does |
| Use the lease of leased reads | Every node would take up to 1.2 s longer to replace |
| **Confirm a snapshot again when it is 2 s old** | Chosen. A short transaction pays nothing, and a long one a round trip every 2 s |

The test is `an_open_transaction_reads_nothing_that_has_been_revoked_since_it_began`. The stories are `storm_with_revokes` and `a_right_is_revoked_while_its_owner_sleeps`.
