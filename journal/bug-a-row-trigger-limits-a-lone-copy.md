# A row trigger limits the size of a lone COPY

Kind: bug. Area: sql. Status: open.

Found by an independent test of a3d88760, run by a model.

**How it shows.** On a node of 1 GiB, a COPY of 290 MB is sent in full and then gets 53200 if its table has an AFTER row trigger. It gets 54000 if a BEFORE trigger has written inside a block with `EXCEPTION`.

**Cause.** Each AFTER event waits in memory with its whole row, in `run/trigger.rs`. And a handler's savepoint keeps the run's pages from being spilt.

**What is left to try.** No fix has been tried. The events could wait in SQLite, as deferred ones do.

**Test.** `known_bug_an_after_trigger_limits_the_size_of_a_lone_copy`.
