# An aggregate with FILTER left out rows of a frame that began after its row

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it showed.** `sum(cents) FILTER (WHERE NOT paid) OVER (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND ...)` was too small whenever the filter rejected one of a partition's first rows.

**Cause.** SQLite 3.55 counts down the rows that lie before the first frame, in `windowAggStep`, and jumps over that countdown when a FILTER rejects the row.

**Fix.** SQLite gets no FILTER over a frame that rows leave. Its own aggregates are given NULL for a rejected row, which they pass over. Ours take the filter's value as a last argument, since `array_agg` and `json_agg` keep NULLs.

**Test.** `filtered_windows_give_the_values_that_postgres_gives` crosses nine aggregates with every kind of frame and random filters.
