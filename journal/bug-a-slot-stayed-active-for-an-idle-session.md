# A slot stayed active for an idle session

Kind: bug. Area: history. Status: fixed.

An independent test of a3d88760, run by a model, saw it once after a failover. It repeats if an outage outlasts a session's attempts to let go of its slot. Every other consumer then got 55006 for as long as that session was connected.

Only a running statement or stream can hold a lasting slot. So a holder that has been between statements for 5 s no longer counts.

The test is `a_slot_is_free_once_its_holder_is_idle_though_that_could_not_say_so`.
