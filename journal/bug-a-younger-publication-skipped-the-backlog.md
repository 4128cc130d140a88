# A younger publication skipped a slot's backlog

Kind: bug. Area: history. Status: fixed.

An independent test of the connectors, run by a model, moved a subscriber that was behind to a new publication. It also dropped one and made it again beside a writer. Each time the subscriber lost rows with no error. PostgreSQL stops with 42704.

A row is recorded only for the publications of its time, and a stream checked only that its own exists now.

A stream now looks up its publication at its first position, and again whenever that changes. If it was missing, halving finds for how long, and its tables' counts and hashes are compared at both ends of that stretch.
If they differ, the stream sends what came before, and stops with 42704. Changes that cancel out pass, and so do those within the transaction that drops or creates the publication.

| Not built | Why |
|---|---|
| Stop wherever it was missing | Making a slot and then its publication works in PostgreSQL |
| Stop if the database's version has changed | So it does for an index, a grant or a sequence |
| Log an event at the drop | It says nothing of rows, and the last release logs none |

It costs each stream and each poll one read of the past. A missing publication costs about 30 more, and two scans of its tables. Commits cost no more.

## Changes that the comparison missed

Two more such tests lost an outbox's events, a backfill inside the replacing transaction, and a table that was rebuilt under its name. And a new column stopped a slot for nothing. Sums cannot show any of these, so the writer has to.

From format 13 on, a publication that is dropped or renamed leaves a hidden *trace* in the catalog until its name is taken again. A transaction that changes one of its tables logs that table's description, with no rows. A stream stops before such a commit, and compares nothing.
A database keeps [at least its last eight traces](bug-the-feed-forgot-a-dropped-publication.md). Before a name's first publication, tables are still compared. No change there was ever published.

An independent test of that fix, run by a model, lost rows of a table that only the new publication had, since a trace marks only the old one's. Tables are now compared too, unless the trace has all of them.

**Cost.** After DROP PUBLICATION, each transaction still logs a description of each such table that it writes, and bulk writes to them go a row at a time, as they did while it existed. A stream decodes its own database's descriptions once more.

The tests are in `crates/sim/tests/feed/gaps.rs`.
