# A large copy stops a polled slot

Kind: bug. Area: history. Status: open.

A model found it by reading [the fix that sends copies](bug-the-fleets-feed-is-silent-about-three-things.md). A copy is one transaction, and one call of `pg_logical_slot_get_binary_changes` gives at most 32 MiB. So each poll gets 54000 there. Nothing is lost, and a stream gets past it.

The call's rows are held in the session and then sent with its query, so a higher bound would only move the failure. Ending a call within a transaction would show its consumer a part of one.
The error now gives the transaction's end. What is left to try is to send a bare call's rows in windows, as a large result is.

The test is `known_bug_a_large_copy_stops_a_polled_slot`, on real nodes. In the simulator the same steps had not ended after two minutes, and we do not know why.
