# A stored definition changed its meaning, by the search path or after a rename

Kind: bug. Area: sql. Status: fixed.

A `CHECK` read `public`'s table where its function meant another schema's, a default called another overload than a query did, and a
materialized view read itself. `RENAME days TO weeks` renamed the argument in `make_interval(days => days)` too, and stored other dates. A
view over a function that returns a table's rows showed a later column under an earlier one's name.

Definitions are kept as text, and nothing compared what the text was bound to before and after a change. Now `bind/meaning.rs` does: a
rename of anything binds all stored text before and after, a change to a relation's columns binds the views over it, and any
difference is refused with 0A000. That costs two more passes over the texts for each such statement.

The known instances are followed rather than refused. A table's writer is bound for the session's search path. A rename leaves fields and
the names of arguments alone, and reaches the types in a list of columns. `LIKE` drops the other table's name from what it copies. A new
definition cannot find in `public` what the session's path lacks. `pg_get_serial_sequence` looks its table up at each call. A function with
overloads in several schemas must be qualified in a definition.

The first four cases of `answers/cases/meanings.sql` show it.
