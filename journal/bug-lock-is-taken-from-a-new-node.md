# An advisory lock was taken from a session on a node that had just joined

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** It was found by reading. The holder would have got 57P01 at its next write, and until then two sessions both believed that they
held the lock.

**The cause.** A waiter asked the nodes on its roster, and took a holder on any other for gone.

**The fix.** It lists the nodes again first, and takes the lock for held if it cannot. That costs a listing when a dead node's lock is wanted.

**The test.** The story `an_advisory_lock_is_held_on_a_node_that_has_just_joined`.
