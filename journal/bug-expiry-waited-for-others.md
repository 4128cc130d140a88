# An expiry or a purge waited for others, or for nothing

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of a3d88760, run by a model, from reading. Each then showed in the simulator, in `sim/tests/erasure.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One database whose requests hung stopped all of its node's expiry, and the start of every purge | The round waited for each visit | A visit has a task of its own, and the round goes on after 30 s. To cancel it would starve a large one | `a_database_is_erased_though_the_expiry_of_another_never_ends` |
| A closed database's purge came up to an hour late, with a retention of a day or more | Its record was read only in its group's turn | Records whose time has come are looked for every five minutes. That sends no request | `the_purge_of_a_closed_database_does_not_wait_for_its_groups_hourly_turn` |
| The pages of a first transaction that timed out stayed, on a node that lived on | Nothing made a name without a snapshot due. If it got one during the upload, no later one came | An open name with nothing due gets a look, and one that has uploads but no database gets a snapshot | `the_pages_of_a_first_transaction_that_was_given_up_are_erased` |

Nothing is on a transaction's path.

## Leads that needed no change

These answers come from reading.

| Lead | Answer |
|---|---|
| [A copy's packed manifest](bug-a-copy-lost-its-packed-manifest.md) may be lost at the default retention, when its pack is dissolved | Dissolving asks the same `garbage_with`, which lists the pins before it calls anything garbage |
| A converted database may give XX001 if it is closed after a cancelled manifest | [No snapshot is cancelled](bug-a-cancelled-copy-lost-its-template.md) any more. One that fails stays due, and that keeps its database open |
| The conversion takes a 409 for stored | It now uses `create`, which reads the key and tries again |
| A killed `backup` has already raised its target's format | It must, before its first upload in that format. It raises it only to the source's, so every build that can serve the source can serve the target |
