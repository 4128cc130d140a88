# `upgrade --finish` raised the format of a backup

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

It never asked what the bucket was. The source's release could then no longer back up to it, or restore from it.

It now refuses a backup that has not been promoted. `a_lost_window_is_named_by_verify_and_the_promotion` begins with that.
