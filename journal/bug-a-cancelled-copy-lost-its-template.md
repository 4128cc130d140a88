# A cancelled copy made its template lose every commit

Kind: bug. Area: storage. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. A database had been dropped and made again, a copy of it timed out, and after a restart it gave XX001 for good. The retention was seconds.

**Cause.** A template with many changes publishes a snapshot before it is copied, and did so in the request's own future. After a drop that snapshot is two manifests, and only the second is named to the log and the record.
The cancel dropped the future between them. Expiry went by the newest manifest in memory, and deleted the one that a successor would start from. Dissolving a pack, and asking a copy about its pin, could drop a snapshot in the same way.

**Fix.** Either half is enough.

- `Snapshotter::snapshot` runs in a task of its own, so no caller can stop it half way.
- Expiry, and the salvage of a damaged pack, take the archive only through `named_archive`, which refuses unless the record names its newest manifest. That also covers a second manifest that fails.

`named_archive` waits ten seconds at most for a snapshot that is under way. One stuck snapshot used to stop all of a node's expiry.

**Cost.** One task for each snapshot that is asked for. Nothing on a transaction's path.

**Tests.** `no_history_expires_for_the_sake_of_half_a_snapshot`, `a_snapshot_is_finished_though_whoever_asked_for_it_has_gone`, the mistakes `expire-unrecorded` and `snapshot-dies-with-its-caller`, and `models/records.py`.
