# After DROP and CREATE of one name, `verify` condemned a sound bucket

Kind: bug. Area: storage. Status: fixed.

**How it showed.** `verify` said that a snapshot's index and its counts of live pages disagree, in the cluster or in a backup. An
object full of the dropped merchant's rows was kept for ever.

**Cause.** A new database has spare root pages where the old one had tables. When a takeover, a copy or a backup replayed it on the old
one's snapshot, and one page was the same in both, the next snapshot built on that one. Spare pages are neither changed nor cut off, so
they kept their places.

**Fix.** A draft takes the place away from every page that has become spare, does not carry it in the manifest, and does not rescue it in
a compaction. It costs nothing. A snapshot that was miscounted before stays so, until its database is dumped and restored.

**Test.** `pages_that_a_new_database_keeps_spare_lose_the_places_that_a_dropped_one_gave_them`, in `damage`.
