# A search path of `shop--eu` paid `shop`

Kind: bug. Area: sql. Status: fixed.

**How it showed.** So did `shop;eu`, through `set_config` or at login, and `nextval` of `numbers--eu` drew from `numbers`. `SET search_path = local`
reset the path, and `$user` was passed over.

**Cause.** Values were split by the lexer of SQL. LOCAL was taken for DEFAULT in every SET, and not only for the time zone.

**Fix.** One splitter, with the rules of PostgreSQL, reads all names in values. If `$user` comes first and the role may read a database of its name,
unqualified names are refused. To know that costs such a role on `postgres` one question to the owner of that name for each statement that goes where
the path leads. Setting a path without `$user` avoids it.

**Test.** `a_pool_touches_the_merchants_that_postgres_would`, `the_database_of_a_roles_name_is_not_passed_over`, and the case "a name in a value is
not read as SQL".
