# A purge published a snapshot after the one that a handover's lease named

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** A node shut down in the middle of a [purge](bug-an-erased-merchant-stays.md). The next lease named snapshot 5 of its epoch, and the bucket had a snapshot 6.

**Why that matters.** A successor lists the leases and the snapshots at once, and takes a listing that shows the lease's snapshot for a fresh one. So it could stand on snapshot 5, while an
expiry that its predecessor had begun deleted the objects that 6 had replaced. That takes a slow listing and a retention of under an hour, and we argued it but did not bring it about.
The handover also waited for that upload with no time limit, while nobody served the database.

**Cause.** A handover counts on there being no snapshot without a change, and a purge makes just such snapshots.

**Fix.** A purge makes none while its database is being handed over. The manifest says that the purge is still owed, so the successor does it. It costs nothing.

**Test.** `a_purge_publishes_nothing_after_the_snapshot_of_a_handover`, and the mistake `publish-after-handover` of `models/retention.py`.
