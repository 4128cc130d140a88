# An erased merchant's rows stayed in the bucket, and in exports

Kind: bug. Area: history. Status: fixed.

**How it showed.** Long after the steps of "Erase a merchant for good", the merchant's rows were still in the bucket in four ways. `export` also handed out deleted rows
in its file's free space, and dropped columns as ordinary ones.

**Fixed.**

- *The name was used again before the next snapshot.* The newest manifest never expires, and ends with the changes since the one before. A second, empty manifest followed only
  where there was no database. Now it follows any drop, even one that a successor replays. That is one more PUT for each such drop.
  Test: `a_dropped_database_is_erased_though_its_name_is_used_again_at_once`.
- *Exports.* Dropped columns are removed, and the file is then written afresh. That takes one more pass, and room for two files.
  Test: `an_export_holds_no_deleted_row_and_no_dropped_column`.
- *Rows deleted from a database that stays* remained in the unused parts of live pages, in free pages, in dead pages of objects that were never compacted, and among the newest manifest's changes.
  Now pages are cleared as they are written, and a deletion marks the file's header. Half an hour later the owner *purges* the database: it zeroes the free pages by ordinary logged changes,
  and its next snapshots rewrite each object that has a dead page or is borrowed. Expiry's rule is as it was, and deletes what they replaced. Each manifest says whether a purge is owed, so a
  successor, a copy and the walk through unowned names all know. Tests: `a_deleted_row_...` and their neighbours in `sim/tests/erasure.rs`, `pages/tests/purge.rs`, and the `purge` cases of `models/retention.py`.
- *A pin whose repeated PUT landed after its receipt was deleted* kept its template's pages for ever. If the template deleted such a pin, one lost receipt would destroy a copy. So it puts the receipt back,
  marked as restored, and asks the copy's owner to expire again, which decides by its usual rule. Tests: `a_late_pin_does_not_keep_a_dropped_database`, `a_pin_whose_receipt_was_lost_is_not_taken_for_a_late_one`.

**What we did not do.** `secure_delete = ON` writes and journals every freed page, so a table of over 256 MB could no longer be dropped. To rewrite every object with a dead page, deletion or not,
would send nearly all 4 TB again each half hour of month-end. So a value that is only overwritten waits for its database's next purge. Rows that an earlier build deleted may stay in pages that are never written again.

**What it costs.** A payment makes no more requests, and zeroes the gap of each page that it writes. A database that deletes is purged at most twice an hour, and what that replaces is history for the retention.

| Deleted | PUTs of the purge | Bytes |
|---|---|---|
| One row of 20 | 1 | 2 KB |
| One row of a table that takes 22 MB | 3 | 13 MB |
| A hundred rows, all over that table | 4 | 21 MB |
| That table | 14 | 0.4 MB |

A copy that is purged ceases to share pages. To fit the wait into the two hours that we promise, the horizon lags by 15 minutes at most, where it was an hour: up to three more retention records an hour.
An expiry that spares something makes a LIST and a GET for each pinned snapshot. The walk through unowned names reads the manifest of each that has only one. A manifest's head has one more field.

**What this left** is in [a later fix](bug-erased-bytes-came-back.md): the last page of a long value, and a PUT that lands late.
