# Month-end on 200 nodes, and where a restart of them all waits

Kind: check. Area: speed. Status: done.

## The question

After a restart of 200 nodes over 0.94 TB, the cluster ran at half speed for 30 s with nothing saturated. [The simulator does not show it](the-slow-restart-in-the-simulator.md),
and one machine has neither the disk nor the cores. Which is the cause: clients that crowd onto the first nodes to come back, groups that those nodes claim and must hand back,
pacing, or prefetching? And where do the 100 ms go by which a payment is slower than in the simulator?

A rehearsal on four machines, with each one's share of the data and the load, says how many cores the bucket's servers need.

The first run left a second question. Are the refusals after a restart a wave of aborts that feeds itself, or do slow voters keep starting new ones? That needs the 200 nodes, but little data.

The second run showed that the busiest databases' locks jam, with no aborts. The simulator does not jam in the same way, so a third run, as small, logs each refusal and tries two cures.

The last run asks whether the cure holds over 1 TB, through ten minutes and every fault. It also tries the breaking of waves again, now that the jam no longer hides its effect.
