# A session could set a sequence after it had lost its advisory lock

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A session's node was paused between a `setval` and the end of its request. When it woke, it took the sequence back under the lock's next holder.

**The cause.** The locks were checked in a transaction of their own, when the session passed the statement, and the `setval` was sent later.

**The fix.** The check is a statement that goes right before the `setval`, in the same transaction. In an interactive one it goes with the reservation, across
databases if need be. That saves a round trip.

**The test.** The story `a_setval_is_sent_as_its_lock_is_lost`.
