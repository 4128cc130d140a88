# The feed gave half a payment once a damaged database was dropped

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test, run by a model. A consumer of the fleet's feed was behind when a damaged database was dropped. It got the other halves of that database's payments, and no error.

**Cause.** Such a drop begins the shard's history again from a stand-in. Its past has no rows, which passed for no change.

**Fix.** A history that begins with a stand-in says nothing of the time before its second change, and a window that begins earlier gets XX001. That change is usually the drop, which would stop every slot.
So if the record says when the database last changed, the stand-in gets an idle change with that stamp, and a slot that is past it goes on. So does one whose publication leaves the database out. No format changes.

**Test.** `a_slot_stops_if_it_lacks_changes_that_a_drop_has_given_up_and_otherwise_goes_on`.
