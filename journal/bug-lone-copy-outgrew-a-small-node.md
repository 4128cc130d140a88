# A lone COPY ran out of memory before it was large enough to be set aside

Kind: bug. Area: storage. Status: fixed.

**How it showed.** On a node of 1 GiB, 170 MB into a table with a key got 53200.

**The cause.** Its rows were set aside from a fixed size, which was more than its share of the node's memory.

**The fix.** They are also set aside once that share has no room for two more slices.

**A second case.** The size of the file says nothing of what defaults and indexes add, so a COPY that was not set aside could write over 256 MiB and get
54000. Its owner now runs it again when that happens, or when it runs out of memory, and lets it spill as it goes. A COPY may then grow its database by any amount
up to `bucketbound.max_size`, and not only to five times its size. That costs the first run, and other writers wait during the second.

**A third case.** Only pages that the database did not use can be spilled, since readers and a crash must find the others as they were. So a COPY whose keys landed all over an existing index
got 54000 once it had changed 256 MiB of it, or 53200 sooner on a smaller node. Its owner now runs it a third time, and first copies the table and its indexes to unused pages (`sql/src/sqlite/moving.rs`).
All that the COPY then changes can spill. The old pages are freed in the same transaction, and last, so that SQLite does not use them again. One small commit makes the new ones reachable.

We did not raise the limit instead, since a successor replays a commit in memory. The cost is two wasted runs, a copy of the whole table while its database's other writers are refused, and room for it under
`bucketbound.max_size`. A COPY that lacked memory for another reason pays that too.

**The tests.** `a_lone_copy_is_set_aside_before_it_outgrows_a_small_node`, `a_lone_copy_may_write_far_more_than_its_file`, `a_lone_copy_may_change_all_of_a_large_index` and
`a_lone_copy_that_moves_its_table_is_whole_or_absent`.
