# One node that was started on a backup used it up

Kind: bug. Area: history. Status: fixed.

**How it showed.** Starting a node was the restore. One wrong `--bucket` made the backup a cluster, which then expired and rewrote what it held, and the nightly runs to it failed from then on.

**Fix.** `promote` creates the record that a node used to. Nothing stored changes, so `models/backup.py` holds as it is, and backups of formats 9 to 13 are protected too. A node reads the newest record before its probe, which is its first write, and exits unless the bucket is promoted or never was a target. That adds one round trip to a start.

A node still finishes a promotion that was cut short after its record, because that is decided, and 0.2.0 may have left one so. `promote` first takes the bucket into use exactly as a node does, so that it refuses a damaged key or format while a backup can still mend them.

We considered letting the node wait for the promotion. Under an orchestrator that hides the mistake behind a pod that is never ready, and an exit is restarted anyway.

**Left.** A node of 0.2.0 still serves a backup of format 13 or earlier.

**Tests.** `a_node_that_is_started_on_a_backup_writes_nothing_until_it_is_promoted`, and `a_backup_opens_whole` for each earlier format.
