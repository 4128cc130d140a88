# A longer retention brought back moments that had been refused

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. A moment was refused as too old. The retention was raised, and the moment could be read again, with rows that had been deleted.

**Cause.** Readers go by the later of the horizon and the present less the period. The horizon moves only when that frees something, so it can be far behind, and a new period left it there.

**Fix.** The record that lengthens the period also moves the horizon to the oldest moment that the old one allowed. It goes by our clock, as readers do, but no further than 15 s past the bucket's.

**Test.** `a_longer_period_brings_back_no_moment_that_was_too_old`. Two tests beside it took the horizon from before the change for the one after it, and now read it afterwards.
