# `t.*` as an argument was not seen to read anything

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model. `count(DISTINCT t.*)` of a fleet table or a brought one was 1, and `SELECT DISTINCT to_jsonb(t.*)` gave `{"pg_brought_partial_0": 3}`, which an INSERT stored.

**Cause.** The parser keeps such an argument outside its expressions, so a walk never meets it. `across/reduce.rs` found no column in the call, and had the owners send only a count.
Each walk had its own idea of what a column is, and the list of columns to bring came from a fourth, over tokens.

**Fix.** `syntax::named::references` says what a tree reads by name: columns, whole rows and `t.a[1]`, but not the names of fields or of arguments. Bringing, filtering and reducing all go by it, and the reader of tokens is gone. A query that takes a whole row brings its rows.

**Test.** `answers/scopes.rs` writes `t` and `t.*` at random, in counts, groups, conditions and functions in FROM.

**Cost.** Such a query can now meet the limit of 16 MiB, as it always did with `t`.
