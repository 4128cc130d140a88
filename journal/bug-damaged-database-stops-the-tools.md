# One damaged database stopped `query`, `migrate` and `backup` for every merchant

Kind: bug. Area: operations. Status: fixed.

**How it showed.** With one merchant's manifest damaged, `query` and `migrate` visited no database, and no backup could be made.

**Cause.** `backup` gave up at its first error. The other two begin by reading `pg_database`, which asks every name whether it holds a database, and failed with the first that could
not be opened.

**Fix.** A name that cannot be read is listed, in the present and in the past. It is taken, and whoever uses it gets the error that names
the object, so each command fails that database alone and exits with 1. It costs nothing.

`backup` commits without the damaged database, names it, and exits with 1. A later run brings it in once it is mended. If the target holds
an earlier copy of it, the run fails instead and asks for another prefix. To go on would either delete the last good copy, or leave a backup
with two moments, and so with half payments.

**Tests.** `a_damaged_database_is_listed_and_fails_alone`, in `past`, and `a_damaged_database_is_left_out_unless_that_would_lose_its_last_good_copy`,
in `operations`.
