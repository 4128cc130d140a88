# A new node was slow to complain of its stalled requests

Kind: bug. Area: failover. Status: fixed.

`sim --story storm_of_delays --seed 8833`: a payment was refused for 20 s, last because it depended on an aborted transaction.
The first guess, a wave of aborts that the rewritten ballots failed to end, was wrong. One shard's owner took 2.6 s for
every request, and was replaced only after 20 s.

It had just joined and changed its standing, so it had stored heartbeats early. The bucket dated them close together, and
its clock seemed to run three times too fast. Its next heartbeats were stalled too, so that belief lasted, and the watchdog
waited 14 s to complain where 4 s is meant.

We first mended only that wait. Then seed 2595 of `storm_of_shared_reads` met a third: a young node lost its writes of a lease's witness, and complained after 12 s.
So `Members::clock_speed` itself now compares the dates with when we saw those heartbeats, for every wait. The test is `heartbeats_that_are_stored_early_do_not_make_our_clock_race`.

This does not explain [the older case](bug-a-payment-kept-depending-on-aborted-ones.md), which has not been replayed.
