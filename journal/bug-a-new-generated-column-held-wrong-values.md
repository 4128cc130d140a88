# A new generated column held wrong values

Kind: bug. Area: sql. Status: fixed.

`ADD digits int GENERATED ALWAYS AS (digits_of(code)) STORED` gave every old row the first currency's digits. Old rows were filled by an
`UPDATE` whose columns had no qualifier, so a column of the same name in the function's query captured the argument. They are now qualified.

"a new generated column whose function has a query in it" in `answers/cases/translation.sql` shows it.
