# A reader wrote after SET ROLE

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, had a role with only SELECT set a group that had no grant at all. It then moved money through a SECURITY DEFINER function.

As in PostgreSQL, only the role that logs in needs the right to connect, so the session lent the group CONNECT. But here CONNECT is also what lets a role write by what is granted inside a database.

A reader now lends only the right to read. Its statements carry no privilege on the database, and the engine treats that as it does SELECT alone: nothing is written or locked. The group still reads what is granted to it.

The test is `a_reader_stays_one_in_a_group_that_has_no_grant`.
