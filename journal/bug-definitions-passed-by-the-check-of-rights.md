# Definitions passed by the check of rights

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, called a revoked SECURITY DEFINER function from a CHECK and from `CREATE OR REPLACE TRIGGER`, and entered a closed schema by a view and by TRUNCATE. It read cards and credited accounts.

## Cause

A statement's binder lists what it needs, and one function compares that with the role. A definition was judged by hand, kind by kind, and what its binders needed was thrown away. A table's checks are bound once for all roles, so nobody asked for theirs.

## Fix

These rules know nothing of kinds, so a new kind is under them from its first day:

| Rule | Where |
|---|---|
| A definition needs USAGE on each schema that it names | The reader of definitions lists them as it reads any name, type or expression. Its search path loses closed schemas |
| It needs CREATE on each schema in which it takes a name | The names before and after it are compared |
| Each call of stored code needs EXECUTE | `permit::check_call`, where the interpreter is entered |
| A function that was made part of a check asks for all that it uses, as it runs | `asking_first` |

A write also lists the functions of its table's checks, generated columns and indexes, so that one which only computes is asked for too. That cannot be done as it runs, since an index must hold the same SQL as a query.

## Test

`a_role_that_lacks_one_privilege_is_denied_what_postgres_denies` crosses 16 objects of two owners with the ways to reach them, and 6 expressions with the places where one can stand. It runs each for 15 roles, and compares with PostgreSQL.
Of its first 12,330 transactions, 984 ended otherwise on a3d88760. Besides the above, it showed that:

- LIKE took SELECT on one column for all. OWNED BY, REINDEX, CREATE AGGREGATE and CREATE OPERATOR asked for nothing.
- An owner could rename into, or index in, a schema where it had no CREATE, and give an object to a role that had none.
- A type, a `regclass` or ANALYZE could name a closed schema.
- A PL/pgSQL expression that reads no table was never checked.
- An owner could not add a `serial` column to its own table if that had rows.

The four differences that are left are in `is_known_to_differ`. None shows or changes any data.

## Cost

A role with CREATE on the database pays two tests of a flag for each call of stored code. Any other pays a look-up in the database's rights. Planning a write binds its table's checks once more, if the database has functions.
