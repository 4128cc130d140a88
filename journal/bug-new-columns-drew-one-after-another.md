# Two new columns drew from one sequence in the wrong order

Kind: bug. Area: sql. Status: fixed.

`ADD a int DEFAULT nextval('s'), ADD b int DEFAULT nextval('s')` filled all of `a` and then all of `b`. PostgreSQL goes row by row.

An `ALTER TABLE` in which two defaults or `USING` clauses name one sequence is now refused, unless the table is empty. "Several new columns do not draw one after another" in
`answers/cases/admitted.sql` shows it.

That went by the names in the text, and missed a sequence that a function or a domain's default draws from. Each value is now bound, and the binder says which sequences it reaches. One whose
name is worked out for each row may be any. "Nor do new columns draw one after another through a function or a domain" shows it.
