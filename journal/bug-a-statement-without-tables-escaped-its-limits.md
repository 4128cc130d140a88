# A statement that read no table escaped its database's limits

Kind: bug. Area: security. Status: fixed.

It was on the list of open bugs: a merchant that connected to `postgres` could compute without its database's limits on memory and time.

**Cause.** Such a statement went by the database that its session had connected to, and any role may connect to `postgres`.

**Fix.** It goes by the search path. If that leads to no database of the role's, a role that has only one goes by that. A role that has several, and names none, has only its own limits.

**Test.** `a_databases_limits_bind_a_statement_that_reads_no_table`.
