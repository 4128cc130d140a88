# A cursor that took advisory locks ended early

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, read 500 free jobs through a cursor with `pg_try_advisory_xact_lock` in its WHERE, and got 128 and no error.

Only a query's first window takes locks. The later ones ran as replays, in which every other key counted as taken.

A query that has asked for a lock is no longer cut into windows. One that asks for its first after a window has gone gets 0A000. The test is `a_cursor_that_takes_advisory_locks_gives_all_its_rows`.
