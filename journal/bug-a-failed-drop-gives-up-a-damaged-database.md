# A drop that could never commit gave up a damaged database, and its objects went at once

Kind: bug. Area: history. Status: fixed.

**How it showed.** `DROP DATABASE shop; DROP ROLE nobody` failed, as it should. But `shop`, which lacked one object that could have been restored, had been given up.
Within a round of expiry all its pages were deleted, whatever the retention.

**Cause.** Any statements on the roles passed for the drop's own forgetting of grants. And the condemned snapshot was dated 1970, so it was at once the base of expiry.

**Fix.** The transaction's part on the roles is first run alone and rolled back, and nothing is given up unless that succeeds. The condemned snapshot has the date of the drop,
so the earlier objects stay for the retention, as after any drop. Only the drop of a damaged database pays, with one more round trip.

**A drop that was interrupted** between giving up and committing still left the database condemned, and restoring the object no longer helped. So the condemned database is now only a stand-in
in its owner's memory. It gets no snapshot, and no entry but the drop's, which builds on version 0 of that owner's epoch. A successor that cannot rebuild the database looks for such an entry
in the logs since the newest snapshot, and begins there. If the drop has not committed there is none, and nothing has changed. After a drop that failed, the owner keeps the stand-in until it restarts.

**Tests.** `a_drop_whose_transaction_cannot_commit_gives_up_nothing`, `the_objects_of_a_damaged_database_stay_for_the_retention_after_its_drop`, and
`an_interrupted_drop_of_a_damaged_database_is_whole_or_gives_up_nothing`.
