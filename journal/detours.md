# Two nodes that are cut from each other talk through a third

Kind: decision. Area: failover. Status: current.

## The problem

A node gives up only if it is cut from most of its peers. So when just one link failed, each end refused the other's
databases for as long as that lasted, and a payment between their databases failed through every node.

## Options (reasoned; only the last was built)

1. **One of the two gives up,** as the smaller side of a split does. That is a few lines, but a node cannot tell whose
   fault a silent link is. If one new node advertises an address that nobody can reach, every other node has exactly one
   silent peer and the new one has none, so the whole cluster would give up. It also costs a node for a link.
2. **Relay each call.** Calls, notices and the test for silence would each need a second path, and every call to a paused
   node would be tried twice.
3. **Relay the connection.** After 2.5 s of failed dials, a node asks a peer that it reaches, chosen at random, to open a
   connection and copy bytes both ways. Nothing above the link knows. A relay that does not reach the target hangs up,
   and another is tried 2.5 s later. Chosen, because at worst it achieves nothing.

Dialing goes on meanwhile, and the detour is dropped once it succeeds. Otherwise every blip would leave traffic on a
longer path for good. The price is that calls in flight at that moment fail, and a write among them gets 40003.

## Testing

`cargo run -p sim -- --story two_nodes_are_cut_from_each_other` requires that both ends serve a payment across all
databases, that nobody starts a new incarnation, and that pausing the third node after the cut has healed stalls nothing.
With detours switched off, its first version failed under only 69 seeds of 100: under the rest no payment needed the cut link.
It now also asks one end for a database of the other's.
