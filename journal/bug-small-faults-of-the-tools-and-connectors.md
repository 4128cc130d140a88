# A new cluster key ended backups to the old target

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of the tools, run by a model. After the cluster's key was changed, `backup` refused its target.

**Cause.** The key's fingerprint was how a target knew its source. A new key was also all that told a copied bucket from its original, so a plain identity in the bucket would have let a staging copy replace the real backups.

**Fix.** From format 13, `cluster/identity` holds the first fingerprint, with the present key's and the bucket's name and prefix. It is kept as long as one of those two is the same. So existing targets go on, and `backup` still only reads its source.
A node brings it up to date when it starts, and `upgrade --finish` stores the first. If it is lost after a new key, the target is refused as before.

The endpoint is no part of the place, since each node may have its own. So a copy on another server, under the same name and prefix, passes for the original even with a new key, unless that object is deleted too.

**Cost.** One GET when a node starts, beside others.

**Test.** `backups_go_on_after_a_new_cluster_key_but_not_from_a_copy_of_the_bucket_that_has_one`.
