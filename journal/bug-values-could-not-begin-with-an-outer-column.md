# `LATERAL (VALUES (net), (tax))` was refused

Kind: bug. Area: sql. Status: fixed.

**Found by** the generated test of volatile calls, `answers/turns.rs`.

**How it showed.** A `VALUES` in `FROM` whose first row had a bare column of an outer query got 0A000, "a statement of this shape". That is the usual way to turn columns into rows.

**Cause.** We read its columns as `column1` and so on. SQLite names one after its first value, if that is a column.

**Fix.** Such a value gets a unary plus, which changes nothing else. It costs nothing.

**Test.** "VALUES may list the columns of an outer row", in `answers/cases/turns.sql`.
