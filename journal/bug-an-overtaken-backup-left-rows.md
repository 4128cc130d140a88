# A backup that nodes had overtaken left rows for ever

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of [the fix for killed backups](bug-a-killed-backup-kept-erased-rows.md), run by a model. Nodes started on a target while a backup was running, which staged more manifests and was then killed.

**Cause.** Nodes looked for a run's leftovers only once, before they served. Its later uploads could stay as well: those of a name that the target never had, and those that have the nodes' own epoch and a higher number than theirs.

**Fix.** From format 13, a run stores an empty object before it uploads a database. In a cluster that began as a backup, the walk over the groups looks for those, and for staged manifests. The name's owner deletes the manifests,
and publishes a snapshot that outnumbers every upload, so that the usual expiry takes them. To delete them directly would rest on a name's being in no directory, which a lost object could fake. The empty object stays for a week, in case the run goes on.

**Cost.** One PUT for each database that a backup copies, beside a LIST. One more LIST in each node's walk, or 257 in a cluster that began as a backup.

**Test.** `nodes_erase_what_a_backup_leaves_after_they_have_overtaken_it`.
