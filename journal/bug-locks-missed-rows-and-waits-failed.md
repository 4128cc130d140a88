# Locks missed rows, and waits for them failed

Kind: bug. Area: committing. Status: open.

Independent tests of transactions, run by models, found these. None stored anything wrong. All but [one case](#what-is-left) are fixed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second `FOR UPDATE` missed a new row, and COMMIT got 40001 | Only rows of the old snapshot could move a transaction on | After a first lock, each locking statement is compared on the tip. That costs two more runs of one that found nothing | `a_second_lock_finds_a_row_that_has_come_since_the_first` |
| Rows that `OFFSET` skipped stayed free, and a subquery locked rows that its reader left out | Locks came after the offset, and before the reader's conditions | Both orders are turned round. With an offset, all rows are now sorted | `a_query_locks_what_its_offset_skips_and_not_what_its_reader_filters` |
| A job was given out twice around `ALTER COLUMN TYPE` | A lock names its row by the stored key | A change of the key locks the table | `a_change_of_a_keys_type_waits_for_the_locks_on_its_rows` |
| Waiters got 40001 or 40003 from a clean restart | A wait used up the time for retries, a pin was made again only once, and a node left while it coordinated | The time starts afresh, a pin follows eight moves, and the node stays for its 25 s | `waits_for_a_row_outlast_a_restart_of_its_owner` |
| A function's `lock_timeout` never held | The owner went by the session's | Each lock carries the code's timeout | `a_functions_own_lock_timeout_holds` |
| A waiting `LOCK TABLE` gave a bystander 40P01 | Waiters counted as holders do | One that is only behind waiters goes first, if they may wait for it | `the_order_of_a_tables_queue_makes_no_deadlock` |
| `UPDATE ... RETURNING` passed a row that a handler had given up | Only its COMMIT waited | It asks for the change's lock too | `returning_waits_for_a_row_that_a_handler_has_given_up` |
| 300 locks in another table failed a reader that locked late | [Forgotten holders](bug-a-lock-is-granted-on-an-old-snapshot.md) counted for every table | They are kept by table | `locks_in_other_tables_do_not_fail_a_reader_that_locks_late` |
| So did 300 in the same table | Only the last 256 were remembered | They are kept while a transaction has an older snapshot, up to 65,536 or 2.6 MB for each database | `locks_on_other_rows_do_not_fail_a_reader_that_locks_late` |

## What is left

Beyond that number, a transaction still moves to the tip, where its earlier reads may have changed. If it writes, it would conflict anyway. To let it stay on its snapshot would trade that 40001 for a stale read under a lock. The test is `known_bug_very_many_locks_fail_a_reader_that_locks_late`.
