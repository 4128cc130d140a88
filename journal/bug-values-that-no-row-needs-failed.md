# A statement failed on a value that no row needs

Kind: bug. Area: sql. Status: open.

`units <> 0 AND total / units > 5` divided by zero in a function, a generated column, an index or under `IS NOT TRUE`, because SQLite works
out both operands of an AND that is a value, and we guarded against that only in some clauses. Now every such AND or OR is written in the
guarded form, and the places that test a condition take the guard off.

In a statement that writes, each member of the `WITH` ran beforehand, whole. One that is named once and is not volatile now stands in its
reader's place, as in PostgreSQL. The outputs of a `LATERAL` select list without `FROM` are worked out where they are read.

SQLite first tests the conditions whose columns an index holds, so a new index could put a cast before its guard. Conditions that compute
from a row now come after those that do not, and mention their columns if an index could put them first. Such a condition is then tested
after the row is fetched, and not on the index alone.

`BETWEEN` and `IN` get the same guard. The query behind a `MERGE`, or a write with `RETURNING`, leaves out the other relations' columns that
nothing reads.

"a value that no row needs is not worked out" in `answers/cases/translation.sql` shows it.

Three more forms needed to know of the outer query while the inner one is bound: an unread column of a `LATERAL` query that has a `FROM`, an unread aggregate of a subquery, and a cast that
an index put before a view's own condition. The outputs of a subquery in `FROM`, and of a member of a `WITH` that has one reader, are now marked, and those that nothing reads are taken out of the finished SQL (`bind/unread.rs`). A subquery
of one indexed table also hands its condition up as a hidden output, for a computing condition to mention. `sql/tests/engine/unneeded.rs` shows all three, and "An output that nothing reads is not worked out"
compares their kin with PostgreSQL.

An aggregate in an arm of a `CASE` that constants rule out now gets those constants as its `FILTER`: `an_aggregate_in_a_dead_arm_is_not_worked_out`. One behind `coalesce`, `AND` or `OR` does not: `known_bug_a_value_that_no_row_needs_can_fail_a_query`.
