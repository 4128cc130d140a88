# A column named oid cannot be added to a heap

Kind: bug. Area: sql. Status: open.

An independent test, run by a model, found that `ALTER TABLE` gets 0A000 when it adds a column named `oid` or `_rowid_` to a [heap](wide-tables-are-heaps.md), or drops one. `CREATE TABLE` accepts both. In 0.2.0 the same table was clustered, and the statement worked.

**Cause.** To SQLite both are names of the rowid, and it refuses to add or rename such a column in a table that has one. We infer that the same holds for a table with no key, or with one integer as its key. `layout::stored` gives another name only to `rowid`.

**Why it is open.** Stored tables have these columns under their own names, so the list cannot simply grow. Other names in heaps alone would have to be followed by every copy between layouts, and by export.

**Test.** `known_bug_a_column_named_oid` in `answers/names.rs`.
