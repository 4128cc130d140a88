# A database that was damaged in both buckets stopped every backup

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of the tools, run by a model. `backup` copied nothing, and said that the target held the database's last good copy. No release had it.

**Cause.** `leave_out` did not look at what the check of the target had found.

**Fix.** The run names both damages, backs up the others and exits with 1. The damaged copy stays if it is up to date. One that is out of date goes, since a target holds one moment, and what could be read of it would show half a payment.

**Test.** `a_database_that_is_damaged_in_both_buckets_stops_no_backup_of_the_others`.
