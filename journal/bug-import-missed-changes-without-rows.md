# Following missed changes that leave no row in the source's log

Kind: bug. Area: operations. Status: fixed.

A second reader changed the source in fifteen ways while `import --follow` ran, cut over, and compared both sides. Two kinds went wrong.

| At the source | Was | Now |
|---|---|---|
| `REFRESH MATERIALIZED VIEW` | The cluster kept the rows of the first snapshot, and the command exited with 0, since views are not compared | They are refreshed before the cutover |
| `ALTER v TYPE int USING v * 100`; dropping and adding the last column; renaming an enum's value | It printed that the cluster had every row and might be written. Only the comparison afterwards failed | It stops in place of the cutover, and the next run loads that database again |

A column counted as unchanged while its name and type were. It now has a version: the `xmin` of its row in `pg_attribute`, and its enum's labels.
The version is part of what a resumed run must find unchanged. The table's file would not do, because `TRUNCATE` and `VACUUM FULL` change that too, and both can be followed.

The refreshes lengthen the writers' pause. Running them after the cutover would show stale rows to the application, and would write to databases that are in use.

The test is `values_that_change_with_no_row_in_the_log_are_not_missed`.
