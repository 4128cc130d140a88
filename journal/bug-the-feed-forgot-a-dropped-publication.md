# The feed skipped changes once it had forgotten a dropped publication

Kind: bug. Area: history. Status: fixed.

An independent reading of the manual, by a model, dropped a slot's publication, and then made and dropped eight others. It inserted and deleted a row, and made the publication again. The slot passed both changes with no error.

A database kept only eight [traces](bug-a-younger-publication-skipped-the-backlog.md), since each transaction repeats their names. Without one, a stream compares tables, which misses changes that cancel out.

The transaction that forgets a trace now logs an event in that trace's name. A stream takes it for a change, and stops before it with 42704. That may be needless, but it loses nothing.

A trace is now forgotten only when a new name is taken. Otherwise, dropping nine publications and making them again would have stopped a stream. Traces and publications together stay within 109.

The test is `no_change_passes_however_many_other_publications_come_and_go`.

An independent test of this fix, run by a model, found that an `ALTER PUBLICATION` forgot a trace too. Only a creation or a rename does, and that test has the case.
