# A backup gave up while nodes restarted

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. Under faults, `backup` ended eight times with "no node of the source answers".

**Cause.** A run repeats a refused request for two minutes, but gave up the first time that no node answered at all.

**Fix.** It waits as long for a node. It still fails at once if none answers when it starts, which is how it refuses a stopped cluster or a copy of a bucket.

**Test.** `a_backup_outlasts_a_restart_of_every_node`.
