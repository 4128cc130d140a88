# A constant array of any length became a list

Kind: bug. Area: sql. Status: fixed.

So that [dumps restore](bug-our-own-dumps-did-not-restore.md), `= ANY` of a constant array is given to SQLite as `IN`. With 400,000 elements
that outlasted a timeout of 5 s, and with none SQLite skipped the operand, and so its error.

Only an array of 1 to 5,000 elements becomes a list now. "A constant array need not be a list" in `answers/cases/translation.sql` shows it.
