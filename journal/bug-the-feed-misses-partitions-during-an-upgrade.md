# The feed missed partitions, and a renamed backlog, from before an upgrade was finished

Kind: bug. Area: history. Status: open.

An independent test of [that fix](bug-the-fleets-feed-left-out-published-tables.md), run by a model, found it. Rows are recorded with their lineage only from format 13 on, and a reader took none for an empty one.
So the fleet's feed still left out a partition's rows that committed before `upgrade --finish`. A publication that was renamed afterwards skipped what it had yet to send from before.

A reader now looks up a missing lineage in the database's past, if it could matter. It asks just before the commit, just after it, and in the present. If the last two agree, it keeps the answer for that table's commits up to then, and asks about the present again for any later one.
Until the upgrade is finished, ATTACH and DETACH log an [event](bug-the-fleets-feed-is-silent-about-three-things.md) that has it ask again. The last release logs none. At first an answer was kept for good, so a running stream missed a table that one of its nodes attached.

Writing the lineage in format 12 too would have saved the lookups, but not the backlog that the last release had recorded.

It costs a stream two or three reads of the past for each table that changed in format 12 and that its publication does not name, and one more each time that it catches up with its last answer. They go one after another, so a busy fleet's stream of named tables lags until the upgrade is finished.

The tests are `a_backlog_of_format_12_has_its_partitions_and_outlasts_a_rename` and `a_table_is_sent_from_when_it_is_attached_until_it_is_detached`.

## Still open

- A table that a node of the last release attaches and detaches between two lookups is missed: `known_bug_a_partition_comes_and_goes_between_two_lookups`. Asking at every commit would find it, but no stream could keep up.
- That release logs no copy or drop of its own databases, and its streams pass over those that ours logs, and over partitions. We saw each beside a real node of a3d88760. It did the same before the upgrade, and its manual says so of copies and drops.
  An event that it cannot read would stop its streams, but nothing can make its owners log one.
