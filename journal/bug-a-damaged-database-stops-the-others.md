# One damaged database stopped every writer on its node, and could not be dropped

Kind: bug. Area: storage. Status: fixed.

**How it showed.** A database whose snapshots could not read a page went on taking writes. Its changes filled the node's memory for changes that await a snapshot, and from then on
every writer on the node got 40001, even after a restart. And a database that could not be opened could not be dropped either, so no backup could be made.

**Cause.** Writers wait for snapshots to free memory, whether or not any can. And DROP DATABASE is a write like any other, which needs its database open.

**Fix.** While a database's last snapshot has failed on an object, its writes get that error, and its changes no longer count against other writers. It can still be read, and
dropped. The snapshot is tried every 10 s, so restoring the object ends this. What it had changed by then stays in memory, beyond the node's budget.

A transaction that only drops a database, and finds it unreadable, has its owner open a *condemned* stand-in, which refuses every statement but a drop, at every past moment too.
The drop then runs as usual, with its grants, and [gives up nothing unless it commits](bug-a-failed-drop-gives-up-a-damaged-database.md).
Its earlier objects stay for the retention, though no moment reads them. This adds one request to the peer format.

It needs the last owner fenced, [though its log may be unreadable](bug-an-unreadable-log-could-not-be-fenced.md). It does not help a database that opens, and whose catalog cannot be read.

**Tests.** `a_database_that_can_have_no_snapshot_stops_only_its_own_writers_and_can_be_dropped` and `a_database_that_cannot_be_opened_can_be_dropped_and_its_name_used_again`.
