# A node claimed a backup, and then refused it

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of the tools, run by a model. A target's `cluster/format` was damaged. A node logged that it was serving the backup, and then refused the bucket, which took no more backups either.

**Cause.** The node read the format and the key while it claimed the target.

**Fix.** It claims the target last, which makes a start one round trip longer. `backup` now replaces a damaged format, as it does a damaged key.

**Test.** `a_promotion_that_refuses_a_damaged_target_leaves_it_for_the_next_backup_to_mend`.
