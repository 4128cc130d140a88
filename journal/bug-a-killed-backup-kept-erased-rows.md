# What a killed backup had staged could never be erased

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. A second run was killed, nodes were started on the target, and a merchant was dropped. Its rows stayed for ever, in the manifest that the killed run had staged.

**Cause.** Only the next run deleted staged manifests, and a served target has no next run. The pages that the run had uploaded for a new database stayed too, since no directory had that name.

**Fix.** Before the record that lets nodes serve, a node lists the staged manifests and the page objects, and deletes those that no committed record accounts for.
A node's own uploads look the same, so it deletes only if that record is still missing after its listing.

An independent test of that fix, run by a model, found that a later run could commit in the killed one's epoch, and so hide its pages above the new manifest's floor.
Installing a manifest now deletes all of its epoch that it does not need: `what_a_killed_backup_has_left_goes_when_the_next_commits`.

**Cost.** 256 listings, and one more for each thousand objects, when nodes first start on a backup. A run that is still alive by then can upload more, and that stays.

**Tests.** `what_a_killed_backup_has_left_goes_when_its_target_is_served`, the mistake `uncommitted-backup-stays`, and `models/leftovers.py`.
