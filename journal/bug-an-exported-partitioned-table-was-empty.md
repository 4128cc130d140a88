# An exported partitioned table was empty

Kind: bug. Area: operations. Status: fixed.

It was a lead from an independent test of the tools, run by a model. A sum over such a table in the exported file gave nothing, since the engine keeps an empty table for the parent and reads its partitions.

`export` now puts a view of the partitions in its place. SQLite takes 500 terms in a UNION, so more are nested.

The test is `a_partitioned_table_has_the_rows_of_its_partitions`.
