# Small wrong answers in grouping, defaults, domains and checks

Kind: bug. Area: sql. Status: fixed.

A key of `GROUP BY` or `DISTINCT ON` that names an output did not match the same expression in `ORDER BY`, because their literals were
lifted as two parameters. They are now taken as constants there too.

An aggregate that we left out of the SQL, as an unused argument, made no group; and one whose own query's columns we left out went to the
outer query. The SQL now mentions them without evaluating them.

An `UPDATE` worked out every generated column again, and now only those that read an assigned column. Through a view, `DEFAULT` is that of
the view's column: its domain's, or in an `UPDATE` NULL. A value that is of a domain already is not checked again. A check whose `STABLE`
function reads its own table is made before the statement writes any row.

"keys that name outputs" and the three cases after it in `answers/cases/translation.sql` show them.
