# A key that was computed from constants lost its index

Kind: bug. Area: sql. Status: fixed.

`WHERE active AND ref = lower(coalesce($1, ''))` read the whole table, and so did `ref = 'x' || (SELECT ...)`. Both had used the index on
`ref` until [conditions were kept behind their guards](bug-values-that-no-row-needs-failed.md).

Any call that the runner could not evaluate by itself counted as one on a row, and its condition was then hidden from the planner. Now a
call counts only if it reads a column. Two queries in `what_an_index_could_answer_an_index_does` show it.
