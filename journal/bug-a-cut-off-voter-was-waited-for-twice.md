# A voter that had lost the bucket stalled bystanders twice

Kind: bug. Area: committing. Status: fixed.

**How it showed.** `the_sequencer_is_cut_from_the_bucket`, seed 8: payments that touched none of that node's databases stalled for 1.26 s, of 1 allowed. One seed in 64 did, and none on a89d946.

**The cause.** [The longer deadline for slow voters](bug-payments-miss-their-deadline-beside-a-slow-node.md). The node's first refusal marked it as slow. A payment that had just got its lock
then prepared there with 600 ms of grace, and its abort made a second wave.

**The fix.** A prepare gets no grace if the log is already too late to take a lock.

**The cost.** A payment whose slow voter falls that far behind between its lock and its prepare is aborted, and run again.

**The test.** That seed, which `the_promises_hold_in_every_story` runs.
