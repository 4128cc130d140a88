# A payment backed off just as a stall of the bucket ended

Kind: bug. Area: committing. Status: fixed.

**How it showed.** `connections_are_reset_under_a_chain` took up to 549 ms, of 500 allowed, in 4 of 2,000 runs.

**The cause.** A payment that had been refused again and again for the stall had reached its longest pause between tries. When the term was sealed at last and it was aborted, it paused for that long once more.
Sealing and the payment's two writes leave no room for that.

**The fix.** An abort that follows such refusals begins the pauses afresh.

**The test.** That story.

## Three more causes

After that, 5 seeds of 4,000 still failed. Four took 506 to 558 ms, and one took 1.26 s. A longer sweep found two that took 4.8 s.

- **A log left 250 ms between its batches.** A log takes a share of the requests that its node may send, going by their mean latency. The requests that the stall had held up raised that mean to over a second, so
  the node that had been sequencer held its votes back just as the bucket had recovered. The gap now goes by the newest request, if that was quicker than the mean.
- **A proposal was lost with its connection.** Nobody else knew of it, so the payment waited until it expired. That takes 0.6 s, and up to 6 s just after the bucket has failed requests.
  A coordinator now repeats its proposal on each new connection, until it knows the decision. The sequencer lists a transaction only once.
- **So was the news of an abort,** on its way to a participant or to the coordinator of a payment that had built on it. The sequencer knows nothing of such an abort, so asking it did not help.
  That news is now repeated on each new connection for 2.5 s.

**What it cost.** Each abort keeps a small task for 2.5 s. On a bucket whose latency varies, a throttled log may send somewhat more often.

**The tests.** `a_proposal_is_lost_with_its_connection` and `an_abort_is_lost_with_its_connection` fail nine times in ten without the repeats. `a_log_is_prompt_as_soon_as_a_stall_has_ended` is for the gap.
The story itself then passed 10,000 seeds, and the slowest took 452 ms.
