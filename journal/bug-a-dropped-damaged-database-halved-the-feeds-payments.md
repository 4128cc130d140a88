# The feed gave half a payment once a damaged database was dropped

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test, run by a model. A consumer of the fleet's feed was behind when a damaged database was dropped. It got the other halves of that database's payments, and no error.

**Cause.** Such a drop begins the shard's history again from a stand-in. Its past has no rows, which passed for no change.

**Fix.** A history that begins with a stand-in says nothing of the time before its drop, and a window that begins earlier gets XX001, unless its publication leaves the database out. No format changes.

We also gave the stand-in an idle change with the stamp of the database's last real one, so that a slot that was past it could go on. But the drop itself must now be sent, with tables that nobody can name, so that slot stops anyway. It was taken out.

**Test.** `a_slot_stops_before_a_payment_of_which_a_drop_has_given_up_one_half`.
