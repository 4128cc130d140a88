# `upper` and `ILIKE` on a `name` knew letters beyond ASCII

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `upper('é'::name)` gave `É`, and PostgreSQL gives `é`.

**Cause.** The type has collation `"C"` there, and had the default one here.

**Fix.** A column, a literal or a function's result of type `name` has `"C"`, unless it is computed from text, whose collation it keeps. `ILIKE` under `"C"` used to be refused on text
beyond ASCII, which would have shut tools out of a catalog with one such name, so it now folds only ASCII, as PostgreSQL does. `initcap`, and a regular expression that asks what a letter is, are refused on such a name.

**Test.** `a_name_knows_no_letters_beyond_ascii`, and 'A name has collation "C"' in `answers/cases/admitted.sql`.
