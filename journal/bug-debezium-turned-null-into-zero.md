# Debezium published 0 for NULL after DROP NOT NULL

Kind: bug. Area: history. Status: fixed.

An independent test of the feed, run by a model, found this. Debezium looks up NOT NULL and defaults only when a table is described again, which PostgreSQL does after any alteration. We did so only if names, types or the key had changed.

From format 13 on, a table's recorded description has a hash of all that is declared of its columns. That costs ten bytes for each table that a transaction changes.

The test is `a_table_is_described_again_after_its_columns_are_altered`.
