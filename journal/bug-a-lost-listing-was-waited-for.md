# A lost listing was waited for as if it were slow

Kind: bug. Area: bucket. Status: fixed.

**Found by** the simulator, in one of 128,364 fresh seeds: `storm_at_the_usual_pace` 881028667, on a3d88760.
The bucket failed or lost three requests in ten. A node was replaced, and 20 s later its successor was still listing its truncation points, while clients heard that "a change of owner is under way".

**Cause.** [A listing may be stepping over delete markers](bug-delete-markers-stopped-recovery.md#slow-listings), so once two attempts had no answer, the next copies went at 2.5, 10 and 20 s.
That held even after a copy had come back with an error. So two lost attempts and two more mishaps of any kind cost 20 s. The node's own trials were prompt, so it did not complain either.
For the same reason, an outage of one prefix lasted up to 10 s longer than its cause.

**Fix,** in `bucket/src/flow/repeats.rs`. A copy that fails is retried as any request is. A listing that someone waits for is copied at least every 2.5 s, so 20 s now take nine silent losses in a row.
One in the background is copied at least every 30 s, where its gaps grew without a limit.

**Cost.** A listing that really is slow, and is waited for, is sent every 2.5 s in place of every 10. At most four attempts are in flight, and the first is kept. Signposts make such listings rare.

**Tests.** The story `a_recoverys_listings_are_lost_for_a_while`, which failed in 22 seeds of 40, and `a_slow_listings_copy_that_fails_is_retried_at_once` in `bucket/tests/retries.rs`.
