# Two new columns drew from one sequence in the wrong order

`ADD a int DEFAULT nextval('s'), ADD b int DEFAULT nextval('s')` filled all of `a` and then all of `b`. PostgreSQL goes row by row.

An `ALTER TABLE` in which two defaults or `USING` clauses name one sequence is now refused, unless the table is empty. A sequence that
only a function's query names is not seen, which is a known issue. "Several new columns do not draw one after another" in
`answers/cases/admitted.sql` shows it.
