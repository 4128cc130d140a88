# A table called `values` or `local` takes no INSERT

Kind: bug. Area: sql. Status: open.

Found by an independent test of a3d88760, run by a model. SQLAlchemy's own tests meet it.

**How it shows.** Both tables can be made and read, but an INSERT gets 0A000. `FROM CURRENT_DATE` gets 42P01, where PostgreSQL gives a row.

**Cause.** The scanner takes `values` after `INTO` for the keyword, and the parser takes `local` for Hive's `INSERT ... LOCAL`.

**What is left to try.** No fix has been tried. The scanner could quote the name after `INSERT INTO`.

**Test.** `known_bug_a_table_with_a_keyword_for_its_name_takes_no_insert`.
