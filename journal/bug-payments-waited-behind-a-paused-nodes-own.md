# Payments waited behind one that only a paused node knew of

Kind: bug. Area: failover. Status: fixed.

**Found by** the simulator, in 1 seed of 600. Just after an overload, a node was paused, and a payment that touched none of its databases took 1.5 s, of 1.

**Cause,** as we read the code. The paused node coordinated a payment between two of its own databases. A healthy node's payment was built on that one, and others on that.
The sequencer held them until the first was proposed. A participant has a payment expire at once only if its own coordinator is lost, so these waited for their deadline, which the overload had lengthened.

**Fix.** Whenever it is asked about a late payment, the sequencer expires those that wait for a lost coordinator's. That costs nothing while decisions are prompt.

**Test.** `a_stall_after_an_overload_is_no_longer_than_any_other`, whose seed 24 failed without the fix. No story steers into it yet.
