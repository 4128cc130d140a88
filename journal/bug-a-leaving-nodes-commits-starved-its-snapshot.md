# A leaving node's commits kept its snapshot from the link

Kind: bug. Area: ownership. Status: fixed.

Found by the simulator, in seed 0 of `an_owner_leaves_amid_a_load_on_a_narrow_link`.

**How it showed.** The node had not handed its database over after 25 s. Three seeds of 600 failed, and none had before [each batch had a copy](a-copy-of-each-batch.md).

**Cause.** The log filled the link, and a snapshot's manifest waited for 19 s. A handover waited for that snapshot before it stopped serving, so the load never let up.

**Fix.** If a leaving node's link is crowded and that wait passes its deadline, it stops serving, which frees the link. The group may then pause for longer. All 600 seeds pass.
