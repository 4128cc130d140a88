# One damaged database stopped `query` and `migrate` for every merchant

**How it showed.** With one merchant's manifest damaged, neither command visited any database.

**Cause.** They begin by reading `pg_database`, which asks every name whether it holds a database, and failed with the first that could
not be opened.

**Fix.** A name that cannot be read is listed, in the present and in the past. It is taken, and whoever uses it gets the error that names
the object, so each command fails that database alone and exits with 1. It costs nothing.

`backup` still fails while a database is damaged, until the object is restored or the database dropped. To go on without it would either
delete its last good copy from the target, or leave there a backup with two moments, and so with half payments.

**Test.** `a_damaged_database_is_listed_and_fails_alone`, in `past`.
