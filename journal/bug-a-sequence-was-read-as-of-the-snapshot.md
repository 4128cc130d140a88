# A sequence that was read as a table missed what others had drawn

Kind: bug. Area: sql. Status: fixed.

**How it showed.** In a transaction, `last_value` stayed as it was at the snapshot, and others' draws then made COMMIT conflict. Outside one, it missed
a value that had been given out in the last round trip.

**The cause.** A counter was read like a row, unless the transaction itself had moved it. And a read runs on the newest durable version, while values under a
ceiling are given out before their reservation is durable.

**The fix.** In an interactive transaction, a statement that reads a counter is first told where that stands now, and its replays are told the same. That
replaces the transaction's own record of what it had moved, and costs such a statement a round trip. Any other read that turns out to have read a counter runs
again on the tip, which across databases takes their locks for a moment. It changes the peer format.

**The test.** The story `a_sequence_is_read_while_others_draw`.
