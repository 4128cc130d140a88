# A report in a function got XX000

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

**How it showed.** `RETURN QUERY SELECT band(cents, width), count(*) ... GROUP BY 1` panicked if `band` was not marked and `width` was a variable.

**Cause.** Such a query is refused at first, and planned again with the function taken for `STABLE`. The list of the variables that it had taken outlived the first try, but the list of their types did not.

**Fix.** Each try begins with that list as it was before the first. It costs nothing.

**Test.** "A query that is planned again reads its variables", in `answers/cases/turns.sql`.
