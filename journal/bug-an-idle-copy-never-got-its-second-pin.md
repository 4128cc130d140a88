# An idle copy from before the upgrade never got its second pin

Kind: bug. Area: storage. Status: fixed.

**Found by** an independent test of [the twins of pins](bug-a-lost-pin-deleted-a-copys-pages.md), run by a model. After `upgrade --finish`, the loss of one pin still let a template delete an older copy's pages.

**Cause.** Only the copy's own expiry stored a missing twin, and a closed database with one manifest has no expiry. An idle copy whose twin was lost stayed with one pin in the same way.

**Fix.** A twin needs nothing but a listing of the pins, so anyone can store it. `upgrade --finish` does for all, each time that it runs. So do the nodes, in their slow walk over the groups, which a new format now starts.
That covers a tool that was killed, a copy made by a node that had yet to hear of the format, and later losses. A twin that is stored just as its copy lets go is a late pin, which the template's expiry already clears.

**Cost.** 256 LISTs for the whole cluster in each walk. Nothing on a transaction's path.

**Tests.** `an_idle_copys_lone_pin_gets_its_twin` and `finishing_an_upgrade_gives_each_pin_its_twin`.
