# A row trigger limits the size of a lone COPY

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it shows.** On a node of 1 GiB, a COPY of 290 MB is sent in full and then gets 53200 if its table has an AFTER row trigger. It gets 54000 if a BEFORE trigger has written inside a block with `EXCEPTION`.

**Cause.** Each AFTER event waits in memory with its whole row, in `run/trigger.rs`. And a handler's savepoint keeps the run's pages from being spilt.

**Fix.** All that waits for a statement's end, foreign keys' checks too, is in one queue: `run/waiting.rs`. In a run that spills, it goes to a checksummed file on the cache's disk, 256 KiB at a time.
Like a sort, it counts against `temp_file_limit`, and stays in memory on a node with no disk. We did not put it in a table, as deferred events are, since those pages would be uploaded, and again when they were cleared.

A savepoint now holds spills back only while it is there. So what one block with a handler writes must still fit in memory.

**Cost.** Each row that waits has its size added up.

**Tests.** `an_after_trigger_does_not_limit_the_size_of_a_lone_copy`, `what_waits_for_the_end_of_a_lone_copy_does_not_limit_its_size` and `a_triggers_handler_does_not_limit_the_size_of_a_lone_copy`.
