# A lone COPY ran out of memory before it was large enough to be set aside

**How it showed.** On a node of 1 GiB, 170 MB into a table with a key got 53200.

**The cause.** Its rows were set aside from a fixed size, which was more than its share of the node's memory.

**The fix.** They are also set aside once that share has no room for two more slices.

**A second case.** The size of the file says nothing of what defaults and indexes add, so a COPY that was not set aside could write over 256 MiB and get
54000. Its owner now runs it again when that happens, or when it runs out of memory, and lets it spill as it goes. A COPY may then grow its database by any amount
up to `bucketbound.max_size`, and not only to five times its size. That costs the first run, and other writers wait during the second.

**Still open.** Only pages that the database did not use can be spilled, since readers and a crash must find the others as they were. So a COPY whose keys land all over an existing index
of more than 256 MiB still gets 54000: `known_bug_a_lone_copy_that_changes_all_of_a_large_index_is_refused`. A cure would have to build that index anew.

**The tests.** `a_lone_copy_is_set_aside_before_it_outgrows_a_small_node` and `a_lone_copy_may_write_far_more_than_its_file`.
