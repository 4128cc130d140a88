# A database was lost because a damaged one had had its name

Kind: bug. Area: ownership. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. A closed database lost its manifest, and was dropped and made again. After a restart the new one gave XX001, or the old one's rows if the manifest was put back.

**Cause.** A damaged database is dropped through a stand-in, which counts its versions and snapshots from the start of the epoch. That was safe while a database could be opened only once in an epoch.
Since idle databases are closed, the record may already name a higher count. It then ignored the new snapshots, while the log was truncated for their sake.

**Fix.** The owner first hands the group to itself, which begins a new epoch. If a neighbour can have no snapshot, and so forbids a handover, the node ends its incarnation instead.
`Rebuild::abandon` asserts that the epoch is unused, and `Filer::note_snapshot` that the record takes each snapshot.

We could have let the stand-in go on with the old counts. But recovery knows a stand-in by its version 0, so that would have been a new format, and a restored manifest would have had two futures.

**The same, for a database that is open.** `storm_of_lives` found this. If the manifest is lost after its owner has read it, the drop is an ordinary one, and the new database's entries follow the old one's snapshot.
A restart before the next snapshot gave XX001. And once the old manifest had left the cache, there could be no next snapshot. Now:

- DROP DATABASE reads no page. It used to read the catalog, and so failed for an open database whose catalog could not be read.
- A snapshot that needs no page of the one before is published though that one's manifest cannot be read.
- An expiry that fails asks for the horizon to pass the shard's last change. An idle cluster used to leave it where the damage was.

Until the next snapshot, the new database still needed the old one's manifest. We first cured that too: if a shard could not be rebuilt and its logs held a drop,
a stand-in took the place of all before the drop. An independent test of that fix, run by a model, showed that it was worse than the bug. One missing object made a node give up a dropped database's past
unasked and for good, with no key named, and the fleet's feed gave half a payment. So it was taken out.

A second attempt had the owner read the old manifest again before it acknowledged the drop, and publish a snapshot if that failed. It cured the open bug's test, but not a loss after the drop.
Without its wait for the next snapshot, `storm_of_lives` still gave XX001 in 6 seeds of 200. With the wait, seed 1378 left a dropped template's pages in the bucket. We did not find whether the attempt caused that or only met it, and took it out.
The commits are "Acknowledge a drop only once its name can do without a lost manifest" and "Take out the check of a manifest at each drop".

**The third attempt stays.** From format 13, the client's node asks the owner for a snapshot once a drop has committed, and answers when a truncation point names it. That is off the commit's path, so it holds no lock and delays no vote,
and it covers transactions across databases. A database that never had a snapshot needs none. If the snapshot takes over 2 s and the old manifest is sound, the drop is answered without it.
A drop, and so a restore, takes about five more round trips. The test is `a_name_needs_no_manifest_of_a_database_that_was_dropped`, with the mistake `drop-needs-its-manifest`, and `storm_of_lives` no longer waits after a drop.
That storm showed that the client's node can hear of the commit before the owner, which now waits for it. It also showed [a false alarm of `verify`](bug-verify-missed-history-that-nobody-could-read.md).

**Cost.** The group pauses for a handover, about a quarter of a second, at the first such drop in an epoch.

**Tests.** `a_damaged_database_that_its_owner_had_closed_is_dropped_for_good`, `a_dropped_databases_lost_manifest_is_named_and_restoring_it_brings_back_its_past`, `an_open_database_whose_manifest_is_lost_can_be_dropped_and_made_again`, the mistake `stand-in-in-a-used-epoch`, and `models/records.py`.
