# Nodes of 0.1.0 and later ones stopped each other

Kind: bug. Area: operations. Status: fixed.

An independent test of the tools, run by a model, found both.

**A new node that only waited beside 0.1.0 had already raised the format,** so a node of 0.1.0 could not restart. It now waits first. The conversion still looks once more, so a start after killed nodes of 0.1.0 takes 6 s longer, once. Any other start makes one more GET, beside a listing.

**Nodes of 0.1.0 that were paused through the conversion woke and joined again.** Their heartbeats counted as peers', so the new nodes were no majority, and refused logins until the old ones were killed.
A node whose peer speaks an unknown format now reads that peer's heartbeat. If it is of an earlier build, the peer is left off the roster. Giving it up would only have it join again.
With three real nodes of each build, 16 of 25 writes failed before, and the failures went on. Now one did, with 40001, as they woke.

The tests are `a_node_that_waits_for_earlier_ones_leaves_the_format_as_it_is` and `earlier_nodes_that_wake_after_the_conversion_outnumber_nobody`.
