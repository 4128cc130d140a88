# A clean shutdown ended the listeners of an idle database

Kind: bug. Area: ownership. Status: fixed.

Found by an independent test of a3d88760, run by a model.

A worker listened on a database that nobody had used for some seconds. That database's node shut down cleanly, and the worker's connection to another node ended.

A leaving node handed over only the groups that were in use, and the listener's node took its exit for a death. It now also hands over the groups that were polled in the last 20 s, after the busy ones.
Counting a poll as a use would have kept every such database open, and moved it whenever a node joined.

The test is `the_listeners_of_an_idle_database_outlast_a_shutdown`.
