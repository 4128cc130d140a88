# Three functions heeded case on citext

Kind: bug. Area: sql. Status: fixed.

`regexp_matches`, `regexp_split_to_array` and `regexp_split_to_table` of a `citext` gave other rows than PostgreSQL's: no match for `'RED'` in `'red'`.
The extension's own regression script showed it.

The extension has overloads of them that ignore case. We had not declared those, so the ones for `text` were picked. They are now refused, as `replace` and its kin
were, and the list was checked against every function that the extension defines. A stored view that calls one is refused too, until it casts to `text`.
Its helpers, such as `citext_cmp`, are refused and no longer called unknown. "A pattern on citext does not heed case" in `answers/cases/regression.sql` shows it.
