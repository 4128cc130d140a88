# A column named oid could not be added to a heap

Kind: bug. Area: sql. Status: fixed.

An independent test, run by a model, found that `ALTER TABLE` got 0A000 when it added a column named `oid` or `_rowid_` to a [heap](wide-tables-are-heaps.md), or dropped one. `CREATE TABLE` accepts both. In 0.2.0 the same table was clustered, and the statement worked.

**Cause.** To SQLite both are names of the rowid, and its `ALTER TABLE` refuses them in a table that has one. So tables with no key, or with one integer as their key, had always refused. `layout::stored` gives another name only to `rowid`.

| Option | Result |
|---|---|
| Store these columns under other names | Stored tables have them under their own |
| Do so only in heaps | Every copy between layouts, and export, would have to follow. The other tables would still refuse |
| **Change such a name in the text of SQLite's schema** | Chosen. No stored form changes, and it holds for every table. We wrote that text, so its names are easy to tell from its literals |

**Tests.** The three cases named "A column named oid or _rowid_..." in `answers/cases/own_names.sql`.
