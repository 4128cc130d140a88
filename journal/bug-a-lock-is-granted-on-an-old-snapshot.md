# A lock can be granted on a snapshot from before its last holder

Kind: bug. Area: committing. Status: open.

An independent test of a3d88760, run by a model, locked a row after another transaction had locked it, written other rows and committed. It still read those other rows as they had been, and got 40001 at COMMIT. Nothing wrong is stored.

An owner remembers the locks of recent commits, so that the next holder moves past them. A whole transaction keeps no locks, and so leaves no such record. Likewise a whole read of two databases waits for a lock on the snapshot that it already has.

One case is fixed: SHARE UPDATE EXCLUSIVE stops no writer, and so did not move its holder on (`the_next_holder_of_a_table_sees_what_the_last_has_done`). For the others no fix has been built. To move to the tip at every new lock would cost a round trip to the bucket on a busy database. Whole transactions should record the rows that they lock when they append.

The test is `known_bug_a_lock_is_granted_on_a_snapshot_from_before_its_last_holder`.
