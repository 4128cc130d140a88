# A change of type ran USING twice, and checked constraints half way

Kind: bug. Area: sql. Status: fixed.

Invoice numbers from `USING nextval(...)` began at 3, because a NOT NULL column was scanned for NULLs first. Columns that a `CHECK` or a
foreign key ties together could not be converted, because each change was made and checked alone.

All changes of type in one `ALTER TABLE` are now bound against the old row and made in one copy of the table, which also looks for NULLs.
The constraints are checked once, afterwards. Changes that read each other's columns are no longer refused.

"changes of type are made together" in `answers/cases/meanings.sql` shows it.
