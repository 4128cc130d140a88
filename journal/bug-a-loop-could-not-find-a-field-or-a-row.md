# A loop could not find a field or a whole row

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model. `FOR it IN SELECT ... WHERE is_large((total).cents)` got 42703, and so did `is_overdue(invoices.*)`, if the function was volatile. Release 0.2.0 ran both.

**Cause.** Such a condition is worked out as each row is fetched, from operands that the query gives. `take_operands` took the field's name for a column, and never met the `invoices.*`. See [the same slip in a count](bug-a-whole-row-was-lost-in-a-count.md).

**Fix.** It goes by `syntax::named::edit_values`, which hands over only values. `ROW(t.*)` in that place is refused with 0A000.

**Test.** "a function takes a field, an element or the whole row" in `answers/cases/loops.sql`. It costs nothing.
