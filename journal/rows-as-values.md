# A row is a value that carries its own fields

Kind: decision. Area: sql. Status: current.

Stored functions and triggers pass rows about, and ORMs write `array_agg(t)` and `(f(x)).*`. Until now a row had to go straight into JSON or text.

A composite type's value was already stored as its text, and that stays, so nothing stored changes. A table's or a view's row type is held in the same way.
Text cannot be compared, though: `(10)` comes after `(9)`, and `(1.0)` equals `(1.00)`. Nor can it be shown as it is, if a field depends on the session's time zone.
So whatever looks inside such a value first *opens* it into `values::Record`, which has each field's name, type and value. An anonymous `ROW(...)` is one from the start.
The `values` crate can then compare it, spell it and make JSON of it with no catalog. The binder keeps the fields of each anonymous row, so `(x).f1` has a type before anything runs.

We considered storing the opened form. It would be quicker to compare, but it needs a new stored format and repeats the names in every row. It was not built.

The price is that a stored value is parsed each time that it is compared. Whatever would have SQLite compare the text is refused: see [the list](../docs/sql.md).
Rows nest 16 deep at most, so that a recursive query cannot make one that overflows the stack. `answers/cases/rows.sql` puts each form to PostgreSQL too.
