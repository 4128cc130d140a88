# Differences from PostgreSQL were listed, and neither mended nor refused

Kind: bug. Area: sql. Status: fixed.

The README promises PostgreSQL's answer or 0A000, and docs/sql.md listed exceptions that stored other rows or gave another answer.

| How it showed | The cause | The fix |
|---|---|---|
| `INSERT INTO t (b, a) VALUES (nextval(..), nextval(..)), (...)` swapped the values | Rows were worked out in the table's order. PostgreSQL does that only for a lone row | The plan carries the written order |
| `upper` changed `é` in a copy of a column with collation `"C"` | `CREATE TABLE AS` dropped the collation | `Typed::column` keeps it |
| `x(a?(ab)?)(.*)` filled its groups otherwise | We let an inner part take the most, and PostgreSQL the outer group | A match is refused if any group could begin or end later. That costs up to two more searches for each group |
| `\y` saw no boundary beside a combining mark | The library's words are wider than `\w` | Our own test for a boundary |
| A document with a bad member was loaded by `jsonb_to_recordset` | Only the columns in use were cast | Every member is cast first, so the document is read twice |
| `DELETE` emptied a view with `LIMIT ALL` | The parser forgets that clause | It is respelt as `LIMIT NULL` |
| `SELECT 1 a, 1 a ORDER BY a` was ambiguous | The two literals had become two parameters | Literals stay in place if a label repeats |
| An endless recursion under `LIMIT` ran out of memory in a write | Every member of the `WITH` was run in full beforehand | One that reads no table runs where it is read |

**Test.** `answers/cases/admitted.sql` has a case for each, and PostgreSQL supplies the answers.
