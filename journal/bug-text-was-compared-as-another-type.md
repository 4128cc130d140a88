# Text was compared under another type's collation

Kind: bug. Area: sql. Status: fixed.

A join on `CASE WHEN overdue < '30 days' THEN 'current' ELSE 'late' END` matched every row with every other, so a report counted each
invoice twice. `DISTINCT` over `VALUES` merged different strings, and enums got the wrong rank.

SQLite lends an expression the collation of any comparison inside it. `Typed::collated` undoes that, and six places that compare did not
call it: a join's computed key, a value carried across an outer join, `VALUES`, both rankings of an enum, and a composite's test for NULL.
They now do. Two names of our own could also collide with a client's: a join's key with a column called `"Key"`, and a member of a `WITH`
with a table called `s2`. Both now have a form that no stored name has.

The first two cases of `answers/cases/translation.sql` show it.
