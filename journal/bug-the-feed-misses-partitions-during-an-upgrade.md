# The feed missed partitions, and a renamed backlog, from before an upgrade was finished

Kind: bug. Area: history. Status: fixed.

An independent test of [that fix](bug-the-fleets-feed-left-out-published-tables.md), run by a model, found it. Rows are recorded with their lineage only from format 13 on, and a reader took none for an empty one.
So the fleet's feed still left out a partition's rows that committed before `upgrade --finish`. A publication that was renamed afterwards skipped what it had yet to send from before.

A reader now looks up a missing lineage in the database's past, if it could matter. It asks just before the commit, just after it, and when the stream began. If the last two agree, it keeps the answer for that table.
Until the upgrade is finished, ATTACH and DETACH log an [event](bug-the-fleets-feed-is-silent-about-three-things.md) that has it ask again. The last release logs none, so a table that one of its nodes attaches under a running stream is still missed until that stream starts again.

Writing the lineage in format 12 too would have saved the lookups, but not the backlog that the last release had recorded.

It costs a stream two or three reads of the past for each table that changed in format 12 and that its publication does not name.

The test is `a_backlog_of_format_12_has_its_partitions_and_outlasts_a_rename`.
