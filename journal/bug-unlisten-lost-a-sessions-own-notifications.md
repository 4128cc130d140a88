# UNLISTEN lost a session's own notifications

Kind: bug. Area: sessions. Status: fixed.

It was a lead of an independent test, run by a model.

**How it showed.** A session notified, committed and sent `UNLISTEN`, and never heard its notification. PostgreSQL sends it with the commit's answer.

**Cause.** That answer waits for the commit's notifications for 250 ms or 64 KiB. The rest follow later, and by then the channel was gone.

**Fix.** A session remembers that it has not caught up. If it then gives up a channel, it catches up first, and sends what it hears by its former channels. If a node does not answer in 4 s, the connection ends.
So such a session may also hear what was committed while its `UNLISTEN` was being answered. Waiting longer at every commit would let one silent node hold up the writes of all listeners on `postgres`.

**Test.** `unlisten_loses_none_of_the_sessions_own_notifications`.
