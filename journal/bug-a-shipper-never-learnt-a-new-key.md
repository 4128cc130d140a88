# After a change of key, `ship` neither shipped nor exited

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

It read the source's key once. No node answered it from then on, which it took for an outage, so its supervisor never started another.

It now reads the key every 5 s, and exits when that has changed. To go on by itself, it would have had to check again that the source is still the standby's, which a new process does anyway.

The test is `a_shipper_ends_when_its_source_has_a_new_key_and_the_next_goes_on`.
