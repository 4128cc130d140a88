# Reports that were quadratic

Kind: decision. Area: sql. Status: current.

SQLite joins by nested loops. It builds a temporary index only for a plain equality of columns, and only if no stored index seems to help.

| Shape | Why it was quadratic | Now |
|---|---|---|
| A moving `sum`, `avg` or variance | Each frame was added up again | Exact sums subtract the row that leaves |
| `FULL JOIN` on an expression, or with a condition on one side | No temporary index | The sides compute their keys first |
| `(a, b) NOT IN (...)` | Any null made it compare each row with each | It probes for the pair |
| A join beside `book = 1`, with an index on `book` | That index seemed to help, and held every row | The side is filtered once, and then joined |

With 20,000 invoices, in a test build on a busy machine, in milliseconds here and in PostgreSQL 15: debits joined to credits 31 and 10,
a `FULL JOIN` on `lower()` 140 and 14, a pair `NOT IN` 27 and 19, a moving sum 55 and 28. `reports_are_not_quadratic...` counts steps, so it does not depend on the machine.

Our first mend of the last shape covered inner joins of two tables only. Trying `LEFT JOIN`, `NOT EXISTS` and three tables showed that each still took over 3 s.

## Statistics

Counts that change with each write would make plans change too. So the only statistic is a list, in the catalog, of the columns that have at most 32 values.
`ANALYZE` writes it, and the planner treats those as it does the columns that it [guesses](planning-without-statistics.md) to have few values.
Nothing runs `ANALYZE` by itself. Until it has run, a query of one table can still go through an index of one value.
