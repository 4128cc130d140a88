# A constant that fails did not stop a write, if it was in a subquery

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `DELETE FROM bills WHERE id NOT IN (SELECT id + 1 / 0 FROM holds)` emptied `bills` when `holds` was empty. PostgreSQL fails while it plans. The same went for a constant behind any test that
was not a plain comparison, in a statement with a NULL parameter, in `CREATE TABLE AS`, and in an index, a check, a generated column or a `USING`.

**Cause.** A plan listed only the constants that its syntax proved alive. It could not list more, since a parameter may make one dead: `id = (SELECT 100 / $1) AND $1 <> 0` runs in PostgreSQL when `$1` is 0.

**Fix.** A plan keeps the outline of each expression that has a constant which may fail, and each run folds it by PostgreSQL's rules, with that run's parameters (`sql/src/folding.rs`). A subquery is folded only if it is still
there afterwards, and `EXISTS` drops its outputs. An output of a subquery in `FROM`, or a member of a `WITH`, counts only where it is read.

Where it is up to PostgreSQL's plan whether the constant is alive, as inside a view or a function, a query is answered as before. A write runs, in case a row meets the error itself, and is then refused with 0A000.

**Cost.** Such a write is refused even where PostgreSQL would have discarded the constant. Planning builds the outlines. A run folds none unless the statement computes something from constants alone.

**Tests.** `a_failing_constant_in_a_subquery_stops_a_write`. In `answers/cases/constants.sql`, "A failing constant stops a write wherever it stands" and "A write goes ahead if its failing constant is dead".
