# A young node thought that its clock raced, and was slow to complain

Kind: bug. Area: failover. Status: fixed.

In seed 9983 of `storm_with_chores`, a payment waited over 20 s. One node's requests had slowed to 8 s, and it said so only after 15 s.

The node had joined five seconds before, and had stored several heartbeats out of turn. Their dates lay close together, which we infer that it took for a clock three times too fast. So the watchdog waited 12 s and not 4.
The heartbeats that would have put that right were stalled too.

A trial that takes half that wait, and would be slow even by the fastest clock that we allow for, now brings a complaint at once. The node is replaced 4.2 s sooner.

The estimate itself [has been corrected since](bug-a-new-node-was-slow-to-complain.md).
