# A payment backed off just as a stall of the bucket ended

**How it showed.** `connections_are_reset_under_a_chain` took up to 549 ms, of 500 allowed, in 4 of 2,000 runs.

**The cause.** A payment that had been refused again and again for the stall had reached its longest pause between tries. When the term was sealed at last and it was aborted, it paused for that long once more.
Sealing and the payment's two writes leave no room for that.

**The fix.** An abort that follows such refusals begins the pauses afresh.

**The test.** That story.

**What is left.** 2 runs of 2,000 still take 507 ms. Sealing a term whose sequencer is still writing takes four round trips, and the payment that is then run again takes two more, at up to 80 ms each.
