# The fleet's feed left out tables that its publication named

Kind: bug. Area: history. Status: fixed.

An independent test of a3d88760, run by a model, found that a subscriber got half of a payment. The other half was in a partitioned table, or in `postgres`, which the publication's pattern matched. Nothing gave an error.

A partition's changes are recorded under its own name, and the fleet's publication compared only that. For `postgres`, the reader asked only that database's own publications, and the list of tables passed over it.

`OfFleet::has` now decides for both the list and the stream. From format 13 on, a table's description is followed by its *lineage*, which names the tables that it is a partition of.
Asking the database's present catalog would need no new format, but would be wrong once a partition was detached or dropped. What commits before an upgrade is finished has no lineage, so its partitions are still left out.

It costs three bytes for each table that a transaction changes, and the names of its ancestors and of its database's other publications.

The test is `every_feed_carries_and_lists_exactly_its_tables`. It draws tables, partitions, publications, renames and payments, and compares each feed and each list with a model.
