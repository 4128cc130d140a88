# A clean shutdown ends the listeners of an idle database

Kind: bug. Area: ownership. Status: open.

Found by an independent test of a3d88760, run by a model.

**How it shows.** A worker listens on a database that nobody has used for some seconds. That database's node shuts down cleanly, and the worker's connection to another node ends. No notification is missed in silence.

**Cause.** A leaving node hands over only the groups that are in use, and `shard/placement.rs` does not count listeners as use. The listener's node then takes the exit for a death.

**What is left to try.** No fix has been tried. Count a group that is being polled as in use.

**Test.** `known_bug_a_shutdown_ends_the_listeners_of_an_idle_database`.
