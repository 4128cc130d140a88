# A dropped publication limited the size of a DELETE

Kind: bug. Area: history. Status: fixed.

An independent test of 302133f3, run by a model, got 53200 for a DELETE of 2 million rows after `DROP PUBLICATION`.

The publication leaves a [trace](bug-a-younger-publication-skipped-the-backlog.md), so its tables still counted as published. A DELETE from such a table holds all its rows in memory, though a trace logs none of them.

A table that is only in a trace is now left to SQLite's own DELETE, and is marked once if any row went. An UPDATE in place no longer reads its other columns.
Letting the trace expire would have kept the limit for as long as the retention.

The test is `a_dropped_publication_does_not_limit_the_size_of_a_write`. It also shows that a slot still stops there.
