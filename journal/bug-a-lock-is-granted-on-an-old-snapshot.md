# A lock can be granted on a snapshot from before its last holder

Kind: bug. Area: committing. Status: fixed.

An independent test of a3d88760, run by a model, locked a row after another transaction had locked it, written other rows and committed. It still read those other rows as they had been, and got 40001 at COMMIT. Nothing wrong is stored.

An owner remembers the locks of recent commits, so that the next holder moves past them. To move to the tip at every new lock would cost a round trip to the bucket on a busy database. That record had five gaps.

| Gap | Fix | Test |
|---|---|---|
| A whole transaction keeps no locks, and left no record | It records the rows that it has locked when it appends | `the_next_holder_sees_what_a_whole_transaction_did_under_the_lock` |
| Only 256 rows are remembered | A snapshot from before the last that was dropped moves on | `the_next_holder_sees_the_work_of_one_that_has_been_forgotten` |
| A whole read of two databases waited on the snapshot that it had | It then runs under the shards' locks, as a write does. That waits for format 13 | `a_whole_read_of_two_databases_sees_what_it_has_waited_for` |
| A row had [changed and changed back](the-check-of-stored-code-and-damaged-packs.md#a-row-that-changed-and-changed-back), and a joint snapshot fell between | A conflict on a snapshot from before the lock waits for the tip, and tries again | `a_row_that_has_changed_and_changed_back_makes_no_locker_conflict` |
| SHARE UPDATE EXCLUSIVE stops no writer, and did not move its holder on | Any mode that excludes itself does | `the_next_holder_of_a_table_sees_what_the_last_has_done` |

A database in which whole transactions lock rows keeps 6 KB for that record.
