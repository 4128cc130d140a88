# A grant on a database lifted row security

Kind: bug. Area: security. Status: fixed.

An independent test of 0.2.0, run by a model, began as most guides to PostgreSQL do, with `GRANT ALL ON DATABASE`. The role then saw every row of the administrator's table, whatever its policies said.
`CREATE` on a database made a role an owner of all in it, and nothing recorded who had made a table. For the same reason a merchant could delete the last row of its ledger of migrations, and have that file applied twice.

## Who owns a table with row security

| Option | Outcome |
|---|---|
| Bind everyone but superusers | The manual's own example has a merchant enable row security with a policy for its clerk. The merchant would see no rows |
| Record every table's maker as its owner, as PostgreSQL does | Every dump would name the merchant's role, the platform's role could never be dropped, and every statement of a role without `ALL` would read the rights |
| Make whoever enables row security the owner | Right, unless the administrator enables it on a merchant's table, as `migrate` does |
| **That, and note each maker in a row that no query reads** | Chosen. The note is read only when the administrator or the platform enables row security, and by the check below |

`postgres` is now listed as an owner too, for such tables alone. 0.2.0 reads that entry, and drops it at its next definition. So the rule is sure only once an upgrade is finished.

## Tables that 0.2.0 gave row security

They cannot tell us who made them. At first they stayed the whole database's until they were given an owner, and the changelog said to do that. But a note does not close a leak.

| Option | Outcome |
|---|---|
| Bind every role with `CREATE` | It silently hides all rows from the merchant in that release's own example |
| Refuse them all | It stops that merchant, and every application that the policies were meant to bind |
| **Go by whom the policies and grants name** | Chosen |

Policies that name only clerks are that example, so the merchant stays free. A policy for `PUBLIC` on a table that nobody is granted can be meant only for roles with a grant on the database, so they are bound. So are they if a policy or a grant names one of them.
A policy for `PUBLIC` on a table that clerks are granted could be either, and gets 42501 with a hint. A definition that would move a table from one kind to another records an owner.

Two guesses can be wrong. An administrator's table whose policies name only clerks is stored exactly as the example is, and stays open to roles with `ALL`, as a table without row security is.
And a merchant's table with a policy for `PUBLIC`, meant for roles with `SELECT ON DATABASE`, now binds that merchant. Both came true, and [the guesses are gone](bug-the-owner-of-an-old-table-was-guessed.md).

## The ways round a policy

Binding the role was one line. It could then still do each of these, so `define/reserved.rs` judges a definition by comparing the catalog before and after it.

The list was not whole: [ordinary tables were missing](bug-a-merchants-code-ran-with-the-platforms-rights.md).

| Way | Now |
|---|---|
| Disable row security, drop a policy, take the table, or drop it by `CASCADE` | 42501 |
| Add a check or an index whose error shows a hidden value | 42501, before any row is read |
| Replace a function or a view that a policy or the owner's code uses | 42501 for all that it did not make. Bodies in PL/pgSQL record no uses |
| Add a check to a column's domain, or replace an index's function, and read the error. The first fix missed these: they failed only after the rows had been read | 42501 beforehand. Types are reserved too |
| Give its own view to the table's owner | 42501 |
| Put a `BEFORE` trigger on a table with a cascading key, which runs as that table's owner, `postgres` | The table becomes its own |
| Read the past, or the feed | As for a role without `CREATE`. That costs a leased read for each window, or each 2 s |

The platform is bound by policies, but may change them. It migrates every database, and can copy or drop any.

## The ledger

Row security on the ledger would have cost each statement of each merchant a read of the rights, and broken merchants' dumps and feeds. And existing ledgers would have stayed open until the next run.
So the engine knows the table by its name. It knows the platform by a write that is confined to no grant, which every release sends.
A merchant's trigger runs with its caller's rights, so no function may write the ledger, and no view.

A role that migrated with `ALL` on single databases cannot be told from a merchant. It must now own the ledger, which it does if it makes it.

## Where it meets the rest

Copies and backups keep owners and makers. A dump names the owner of a table with row security, and a merchant that restores one becomes the owner of what the dump gives to `postgres`.
Savepoints undo the notes with the rest of the image. Stored code's definitions pass the same check. A partition that is read by its own name goes by its own policies, as in PostgreSQL.

The tests are in `crates/front/tests/front/reserved.rs`, with `a_merchant_cannot_have_a_file_applied_twice` and `all_on_a_database_opens_the_past_only_of_the_roles_own_row_security`.
