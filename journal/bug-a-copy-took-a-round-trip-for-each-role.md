# A copy took a round trip for each role that its template names

Kind: bug. Area: security. Status: fixed.

An independent test of 302133f3, run by a model, timed a copy at 1.7 s with 20 roles.

Each [mention](bug-drop-role-orphaned-objects.md) was committed by itself. A GRANT to many roles did the same.

Both now look for all their mentions in one read, and commit the missing ones together, 256 at a time.

The test is `a_grant_and_a_copy_take_no_round_trip_for_each_role`. With 60 roles at S3's latency, each took about 4 s in the simulator before.
