# An erased merchant's rows stayed in the bucket, and in exports

**How it showed.** Long after the steps of "Erase a merchant for good", the merchant's rows were still in the bucket in four ways. `export` also handed out deleted rows
in its file's free space, and dropped columns as ordinary ones.

**Fixed.**

- *The name was used again before the next snapshot.* The newest manifest never expires, and ends with the changes since the one before. A second, empty manifest followed only
  where there was no database. Now it follows any drop, even one that a successor replays. That is one more PUT for each such drop.
  Test: `a_dropped_database_is_erased_though_its_name_is_used_again_at_once`.
- *Exports.* Dropped columns are removed, and the file is then written afresh. That takes one more pass, and room for two files.
  Test: `an_export_holds_no_deleted_row_and_no_dropped_column`.

**Still open,** each with a `known_bug_` test in `sim/tests/erasure.rs`. Neither cure has been tried.

- *Rows deleted from a database that stays* remain in the free space of live pages, in dead pages of objects that are not compacted, and among the newest manifest's changes. A cure needs all of
  SQLite's `secure_delete`, a rewrite of every object whose dead pages are older than the retention, and a closing manifest for each idle database. Any one alone erases nothing for certain.
- *A pin whose repeated PUT lands after its receipt was deleted* keeps its template's pages for ever. The template could delete a pin that has no receipt, but then one lost receipt
  would destroy a copy. It would have to ask the copy's owner.
