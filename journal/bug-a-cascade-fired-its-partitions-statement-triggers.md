# A cascade fired its partitions' statement triggers

Kind: bug. Area: sql. Status: fixed.

An independent test of the core, run by a model, found that a foreign key's action on a partitioned table fired the statement triggers of every partition.

**Cause.** Each partition has a copy of the key, and each copy's action began a statement. **Fix.** Only the key that was declared does.

**Test.** `answers/cases/turns.sql`.
