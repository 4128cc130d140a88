# A large copy stops a polled slot

Kind: bug. Area: history. Status: fixed.

A model found it by reading [the fix that sends copies](bug-the-fleets-feed-is-silent-about-three-things.md). A copy is one transaction, and one call of `pg_logical_slot_get_binary_changes` gives at most 32 MiB. So each poll gets 54000 there. Nothing is lost, and a stream gets past it.

The 32 MiB now bound only a batch of several transactions. One alone may take what any query's result may, and is counted in its tenant's share of the node.
That is still a bound, but one that `--memory` raises, and its error gives the transaction's end. Ending a call within a transaction would show its consumer a part of one. Sending a call's rows in windows would lift the bound only for a bare call, and was not built.

The test is `a_poll_gets_a_copy_that_is_larger_than_its_usual_batch`, on real nodes.
