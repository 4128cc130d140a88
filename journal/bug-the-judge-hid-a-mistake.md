# The judge hid a deliberate mistake

Kind: bug. Area: testing. Status: fixed.

`./test` failed on 7aed8a29: no seed of 500 noticed `rights-outlast-a-cut`, in which a node that is cut off goes on with rights that have been revoked.
Its story cut off one node of three, and wrote there 4 s later. The judge now replaces that node in under 2 s, so the write failed with the mistake or without it.
A few commits earlier some seed still caught it, which we take for one where the verdict came late.

The rule is still needed wherever nobody is replaced at once. A second story cuts all three nodes apart, and catches the mistake. The first story stays as it was.

We had checked the mistakes before the last two changes to the judge, and not after. Any change that ends a fault sooner can hide another rule's mistake in this way.

The new story at first failed seed 52 of 200 with no mistake. The roles' owner gave way 3.3 s after the revoke, which left two nodes, and each of two counts as half of the cluster.
The manual allows a revoke 30 s when the roles' owner is lost just after it, so such a run now counts as astray. Counting nodes that are gone against the half would close that gap,
but would stall every role for a takeover whenever the roles' owner paused soon after a rolling restart.
The gap has since been [closed in another way](bug-a-revoke-could-take-thirty-seconds.md).
