# Transactions that had ended kept their memory for ten minutes

Kind: bug. Area: storage. Status: fixed.

**How it showed.** Under mixed load the pool filled with the overlays of transactions that had got 40001, and honest statements got 53200. One storm
in six ended with a pin left.

**The cause.** A pin went only if one notice arrived after it was made. A step that was still running put its pin back. A gateway took a new token
without unpinning the old. And a notice can be lost, or go to a node that is no longer the owner.

**The fix.** The first two are mended where they happened. For all the rest, each pin names a claim: its transaction or joint snapshot, and the node
where that runs. Every 2 s an owner asks about the pins that have been idle for as long, and ends those whose claims are over. We chose that over pins
that lapse unless renewed, since a slow link would then fail healthy transactions. It costs one call every 2 s to each node that has an idle
transaction here, and changes the peer format.

**The test.** Every story and storm must now end with no pin and an empty pool on each node. `a_transaction_ends_while_its_owner_cannot_be_told` loses
the notice, and `an_idle_transaction_keeps_its_pin_through_a_cut` shows the other side.
