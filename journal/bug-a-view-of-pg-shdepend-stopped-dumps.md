# A stored view of pg_shdepend stopped dumps after the upgrade

Kind: bug. Area: sql. Status: fixed.

It was a lead of an independent test, run by a model.

**How it showed.** a3d88760 stored a view of `pg_shdepend`. After the upgrade, `pg_dump` of its database failed with 0A000.

**Cause.** That catalog [is now refused](bug-only-reached-the-partitions.md), and was so when a query was bound. A view is bound to be spelt, too.

**Fix.** In stored text, the refusal of any catalog waits until its rows are read. Such a view can be defined, dumped and restored.

**Test.** `a_view_of_a_catalog_that_cannot_be_read_is_dumped_and_restored`.
