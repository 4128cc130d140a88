# A lone COPY ran out of memory before it was large enough to be set aside

**How it showed.** On a node of 1 GiB, 170 MB into a table with a key got 53200.

**The cause.** Its rows were set aside from a fixed size, which was more than its share of the node's memory.

**The fix.** They are also set aside once that share has no room for two more slices.

**Still open.** The size of the file says nothing of what defaults and indexes add, so a COPY that is not set aside may still write over 256 MiB and get
54000: `known_bug_a_lone_copy_that_writes_far_more_than_its_file_is_refused`. Running it again as a staged one is not enough, since a statement spills only
in a database of over 32 MiB, and only up to four times its size.

**The test.** `a_lone_copy_is_set_aside_before_it_outgrows_a_small_node`.
