# Two fixes brought needless errors

Kind: bug. Area: committing. Status: open.

Independent tests of those fixes, run by models, found them. a3d88760 has neither. Neither stores anything wrong, and each fix stays because the bug that it ended was worse.

| How it shows | Cause | What is left to try | Test, after `known_bug_` |
|---|---|---|---|
| A function locks a balance, declines, and catches its own error. Another transaction's `UPDATE ... RETURNING` does not wait, and the first one's COMMIT gets 40001 | Such a row keeps out only blind changes. One that is read back has the mode of a plain lock | Tell the two apart in `obstacles` | `returning_passes_a_row_that_a_handler_has_given_up` |
| A transaction reads a total, others do 300 jobs, and its `FOR UPDATE` of an untouched row gets 40001 | [Only 256 rows' last holders are remembered](bug-a-lock-is-granted-on-an-old-snapshot.md), so it is moved to the tip | Remember the forgotten ones by table | `locks_on_other_rows_fail_a_reader_that_locks_late` |
