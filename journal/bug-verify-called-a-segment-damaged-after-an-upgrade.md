# After an upgrade, verify called a sound segment damaged

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of the upgrade to format 13, run by a model. `upgrade --finish` ran while clients wrote, and `verify` later said of one segment for each node that its index was damaged. Nodes read them all.

**Cause.** `verify` finds where a segment's index ends by looking for the header of the first frame, and took that to begin with the same four bytes as the index. The fourth is the format.
A merge copies frames as they are, so the first after an upgrade has old frames behind a new index.

**Fix.** It looks for the three bytes of the magic.

**Test.** `an_index_is_found_before_a_frame_of_an_earlier_format`.
