# Some definitions freed locked rows

Kind: bug. Area: committing. Status: fixed.

An independent test of transactions, run by a model, had `SKIP LOCKED` give one job to two workers. In between came `ATTACH` or `DETACH PARTITION`, the renaming of an enum's label in the key, or a new type for any column of a table without a primary key.

**Cause.** A lock names its row by the outermost table and the key or rowid. Each of those changes one of them, and only a change of the key's columns or types waited for the holders.

**Fix.** A new type keeps the rowids. The others lock the table first, as does a `USING` that changes a key's values.

The test is `a_definition_that_renames_rows_waits_for_their_locks`.
