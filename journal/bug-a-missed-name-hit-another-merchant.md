# A name that the scanner missed was found in the wrong merchant

Kind: bug. Area: sql. Status: fixed.

**How it showed.** With `search_path = shop`, `UPDATE mill.balances SET cents = fee(1000)` used the function of `mill`. So it went with types,
sequences, names in parameters and in the queries of functions, later entries of DROP, `OWNED BY`, and `mill.public.t` on the connection of another
merchant. An oid from one catalog, given to `setval`, set the sequence of another database. `ALTER TYPE shop.e SET SCHEMA public` did nothing.

**Cause.** The scanner cut the qualifiers out, and the engine looked up whatever was left in the database that it was given. We had argued that a
missed name could only be an error there, but all merchants have the same names.

**Fix.** The engine holds a statement to what the scanner concluded (`sql/src/naming.rs`). `m1.t` becomes `public.t`, and the path is empty unless it
leads to that database, so an unqualified name finds nothing and is refused. Plans were already kept by their path. A qualifier that the scanner did
not see is refused, and one in a string is read when the statement runs, as its client means it. It costs this: a statement that qualifies its tables
must now qualify its own functions and types too, or set the path, as in PostgreSQL. A qualified name in a string is looked up at each run and not
once for the plan. From `postgres`, the query of a new function may have no qualifiers, and a write may not name a relation by its oid. Statements
carry three more facts between nodes, which changes the peer format.

**Test.** `a_pool_touches_the_merchants_that_postgres_would` compares a pool with the schemas of PostgreSQL after each generated statement. Also
`a_name_for_one_database_is_not_found_in_another` and `an_oid_is_read_where_it_was_learnt_and_never_written_through`.
