# A sequence's past changed when its database changed owner

Kind: bug. Area: history. Status: fixed.

**How it showed.** `last_value` as of one moment was 1 before a restart, and 257 after it.

**The cause.** It shows the ceiling if that is from another era, because values under it may have been granted and lost. A read of the past compared
the old ceiling with the present era.

**The fix.** The past shows the counter. That alone would let a dump give a stored value again, so a transaction that uses a value whose reservation
was lost marks the ceiling in the same commit, and the past shows a marked ceiling. Either way the answer depends only on the version.

**The test.** The story `a_sequences_past_outlives_its_owner`.
