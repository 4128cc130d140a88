# The feed missed partitions, and a renamed backlog, from before an upgrade was finished

Kind: bug. Area: history. Status: fixed.

An independent test of [that fix](bug-the-fleets-feed-left-out-published-tables.md), run by a model, found it. Rows are recorded with their lineage only from format 13 on, and a reader took none for an empty one.
So the fleet's feed still left out a partition's rows that committed before `upgrade --finish`. A publication that was renamed afterwards skipped what it had yet to send from before.

A reader now looks up a missing lineage in the database's past, if it could matter. It asks just before the commit, just after it, and in the present. If the last two agree, it keeps the answer until that database's next [event](bug-the-fleets-feed-is-silent-about-three-things.md).

Writing the lineage in format 12 too would have saved the lookups, but not the backlog that the last release had recorded.

It costs a stream two or three reads of the past for each table that changed in format 12 and that its publication does not name. They go one after another, so a busy fleet's stream of named tables lags until the upgrade is finished.

The tests are `a_backlog_of_format_12_has_its_partitions_and_outlasts_a_rename` and `a_table_is_sent_from_when_it_is_attached_until_it_is_detached`.

## What the last release does not log

Its owners log no event for a copy, a drop, ATTACH or DETACH. But their deltas show all four: one begins from no pages, one ends with none, and a definition changes the fingerprint in the file's header.
So an owner of this release supplies the event when it reads such history: `pages/src/outline.rs`. A drop and a creation in one transaction change the file's identity. A delta's range can cover that field without changing it, so the two images are compared before any TRUNCATE is sent.

An owner of the last release cannot be asked for that. So the fleet's stream gives 40001 while one has a group, and goes on from the same place afterwards.

| Not built | Why |
|---|---|
| List the databases at both ends of each window | It misses a restore under the same name |
| Ask for a table's lineage at every commit | No stream could keep up |
| Refuse the last release's streams too | One upgraded node would then stop every consumer, and a trial of over a day would lose the slot. They behave as their manual says |

**Cost.** A consumer on an upgraded node waits for the rest of the rolling restart. While the fleet has a slot, a creation logs 24 bytes more. A reader looks at the first patch of each delta.

The tests are `a_change_with_no_rows_shows_what_it_did_to_its_file_however_it_is_staged` and `a_partition_that_comes_and_goes_between_two_lookups_is_sent`.
The suites have no node of the last release, so the pause was checked only by a script, beside real nodes of a3d88760.
