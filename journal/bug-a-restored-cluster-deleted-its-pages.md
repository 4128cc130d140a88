# A restored cluster deleted its own pages

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of [another fix](bug-a-killed-backup-kept-erased-rows.md), run by a model. No release had it. A cluster that had been restored from a backup lost the record that ends the restore, and its copy.
The next node to start deleted every page object that had been written since.

**Cause.** It took them for a killed backup's leftovers, on no evidence but the absence of that record.

**Fix.** The listing that finds leftovers now shows every key, and nothing is deleted if one is a lease or a part of a log. A backup has none, and a cluster keeps many for ever.
A node founds its first group only after it has deleted the leftovers, so none is missed for this.

**Test.** `a_restored_cluster_keeps_its_pages_though_it_loses_the_records_of_its_restore`, and the mistake `served-is-uncommitted`.
