# `pg_dump` failed if a table's name began with a letter beyond ASCII

Kind: bug. Area: sql. Status: fixed.

A model's test that dumped the schemas of our written cases gave the lead. Of some 270, this was the only one that failed.

**Cause.** `pg_dump` asks `typname[0] = '_'` of every type. Our `"char"` holds only ASCII, so any other byte of a name was refused.

**Fix.** Such a byte may be tested for equality with a constant. Showing or ordering it is still refused.

**Test.** 'A name has collation "C"' in `answers/cases/admitted.sql`.
