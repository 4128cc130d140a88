# Enums, domains, functions and temporary tables, made of what was there

Kind: decision. Area: sql. Status: current.

## The problem

Billing schemas use these, and one refused statement stops a migration. Each could be a new thing for the executor, the storage
and the commit protocol to know of. We wanted none of them to cost a payment anything.

## Options, and what we chose

None was measured. In each row the second way adds nothing to a statement that does not use the feature.

| | PostgreSQL's way | Ours | What it costs |
|---|---|---|---|
| Enum | A cell holds the label's oid | A cell holds the label. Only sorting and `<` look up its rank | Longer cells; renaming a label rewrites its rows; an index does not serve `<` |
| Domain | A type with a check that runs on input | Its base type, with the checks bound around each cast to it | No arrays of domains |
| Composite type | A tuple in a cell | Its text in a cell, read again for each use of a field | It cannot be compared, nor hold what reads differently from session to session |
| SQL function | A call into a nested executor | Its query takes the place of the call when the statement is planned | A function that writes or recurses, or a volatile argument, is refused |
| Materialized view | A kind of relation | A table that remembers its query | `CONCURRENTLY` rewrites every row too |
| GIN and its kin | An index | A row in the catalog, and a notice. None of them can be unique, so none constrains | Such queries scan |
| Temporary table | Files that one process owns | A plain table in a schema that belongs to an [advisory lock](advisory-locks.md) | It is written to the bucket |

A temporary table on the session's node would be cheaper, but a statement runs at its database's owner, and usually joins the
temporary table to a lasting one. The lock gives the rest for nothing. Its row and the schema are removed in one transaction, so a session
that was wrongly given up cannot go on to write the lasting table that its temporary one was hiding. The check that ends each of its commits
is also where `ON COMMIT` happens.

`crates/bucketbound/tests/answers/cases/types.sql` holds all of them to PostgreSQL.
