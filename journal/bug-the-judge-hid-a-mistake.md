# The judge hid a deliberate mistake

Kind: bug. Area: testing. Status: fixed.

`./test` failed on 7aed8a29: no seed of 500 noticed `rights-outlast-a-cut`, in which a node that is cut off goes on with rights that have been revoked.
Its story cut off one node of three, and wrote there 4 s later. The judge now replaces that node in under 2 s, so the write failed with the mistake or without it.
A few commits earlier some seed still caught it, which we take for one where the verdict came late.

The rule is still needed wherever nobody is replaced at once. A second story cuts all three nodes apart, and catches the mistake. The first story stays as it was.

We had checked the mistakes before the last two changes to the judge, and not after. Any change that ends a fault sooner can hide another rule's mistake in this way.
