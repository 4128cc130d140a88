# A payment backed off just as a stall of the bucket ended

**How it showed.** `connections_are_reset_under_a_chain` took up to 549 ms, of 500 allowed, in 4 of 2,000 runs.

**The cause.** A payment that had been refused again and again for the stall had reached its longest pause between tries. When the term was sealed at last and it was aborted, it paused for that long once more.
Sealing and the payment's two writes leave no room for that.

**The fix.** An abort that follows such refusals begins the pauses afresh.

**The test.** That story.

**What is left.** 2 runs of 2,000 still take 507 ms. Sealing a term whose sequencer is still writing takes four round trips, and the payment that is then run again takes two more, at up to 80 ms each.

A later sweep of 4,000 seeds had five such runs. Four took 506 to 558 ms, and the last payment in each began its two writes only after the seal's second listing. We found no pause left to remove. With
every request at 75 to 80 ms none of 1,000 seeds fails, so slow requests alone do not explain it. The fifth took 1.26 s: one payment was aborted 0.9 s after the
term had been sealed, and we have not found what it waited for. `known_bug_a_chain_can_end_late_after_a_stall_of_the_bucket` sweeps the story until a seed fails.
