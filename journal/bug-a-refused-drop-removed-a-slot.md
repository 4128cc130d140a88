# A refused drop removed a slot of the fleet

Kind: bug. Area: history. Status: fixed.

An independent test of the connectors, run by a model, killed the owner of `pg_slots` while slots were being dropped. Some drops got 40001 though their slots were gone, and a subscriber then tried for ever to resume from one.

After the delete had committed, the session looked whether the fleet's capture could end, and gave that step's error to the client.

That step is now tried for 30 s, and its failure is only logged.

The test is `a_slot_of_the_fleet_stays_if_its_drop_is_refused`.
