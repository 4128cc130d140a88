# A deferred foreign key locked its parent early

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, had payments each insert a row with a deferred key, and then lock the account that it refers to. Twelve of sixteen deadlocked. The INSERT locked the account FOR KEY SHARE, which PostgreSQL does only when it checks the key.

A deferred key now locks nothing while its transaction is open. If others hold locks, COMMIT runs the INSERT again and waits there. SET CONSTRAINTS checks the key without locking, so a parent that goes after that fails the COMMIT.

The test is `a_deferred_key_locks_its_parent_only_at_commit`.
