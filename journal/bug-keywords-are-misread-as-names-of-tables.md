# A table called `values` or `local` takes no INSERT

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model. SQLAlchemy's own tests meet it.

**How it shows.** Both tables can be made and read, but an INSERT gets 0A000. `FROM CURRENT_DATE` gets 42P01, where PostgreSQL gives a row.

**Cause.** The scanner takes `values` after `INTO` for the keyword, and the parser takes `local` for Hive's `INSERT ... LOCAL`.

**Fix.** We tried every keyword of the parser as a table's name, which showed `directory`, `exists`, `if`, `replace` and `unnest` too. The word after `INSERT INTO` is now always a name, and `if` and `exists` are keywords only together.
`FROM current_date` also read a table of that name, if there was one. Such words in `FROM` are now refused, since the form is rare.

**Tests.** `a_table_may_have_any_unreserved_keyword_for_its_name` and `a_keyword_that_is_a_value_is_not_taken_for_a_table`.
