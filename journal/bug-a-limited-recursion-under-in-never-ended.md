# An endless recursion under LIMIT never ended inside IN

Kind: bug. Area: sql. Status: fixed.

`a IN (SELECT n FROM r LIMIT 3)` ran until its timeout if only that `LIMIT` ended `r`.

SQLite copies the subquery of an `IN`, counts the copy as a second reader of the member, and so makes all its rows first. Under a limit, a
member of `WITH RECURSIVE` that has one reader is now `NOT MATERIALIZED`. "IN reads only as much of a recursion as its LIMIT asks for" in
`answers/cases/admitted.sql` shows it.
