# A racing clock floods a scarce bucket

Kind: bug. Area: bucket. Status: fixed.

Found by the simulator, in seed 5956 of `storm_of_errands`.

**How it showed.** The bucket serves about 100 requests a second to four nodes. For ten seconds, the sequencer's clock runs 15 times too fast. A payment at a healthy node is then refused for over 20 s.

**Cause.** We first blamed repeats, but three quarters of that node's requests were the watchdog's *trials*. They pass no window, each is a PUT and a DELETE, and the bucket serves them even after they are given up.
By a racing clock every request has stalled, so the trials never ended, and kept the bucket's queue at its limit of 5 s.

**What has helped.**

- Once eight trials have been given up, the next waits until some later request is answered. That needs no clock.
- The watchdog stretches its times by how far the node's clock outruns the dates of its heartbeats.

| With 30 s of racing, on three nodes | Requests a second | Seeds that fail |
|---|---|---|
| Before | 100 | 30 of 30 |
| The bound on trials alone, which shortens the queue to about 1 s | 100 | 39 of 40 |
| The same, and from here on with a copy of each batch | 150 | 9 of 24 |
| Both | 150 | None of 24 |
| Both | 100 | **14 of 24** |
| Both, and observers rest after a trial that they lose. Not kept | 100 | 14 of 24 |

At 100, a heartbeat's own wait for the bucket hid most of the clock's speed. That wait now counts, and ten seeds of ten passed. After other changes had dealt them anew, they did not all pass: 4 of 100 failed with that rate from the start.

**The rest of the cause.** The node wrote its log 23 to 27 times a second, and each peer 9 to 13. The gap between batches follows the bucket's latency, but only up to 250 ms, which by that clock is 17.
A node that knows that its clock races now leaves one latency between batches, up to about 250 ms of the bucket's time. None of 200 seeds then failed. Its heartbeats and listings still come too often, and take about 7 requests a second.

**Repeats were a cause after all.** When the seeds were next dealt anew, seed 56 failed, and 8 of the first 1,000. A request counts as lost after six mean latencies, but at most 5 s, which by that clock is 330 ms.
So once the queue was longer than that, the node repeated what stood in it, and kept it long. That cap now stretches with the clock's speed, and none of the first 400 seeds fails, where 5 did.
We first blamed the GETs of the fence, which were new. At 80 requests a second, where failures are common enough to count:

| Change | Seeds that fail |
|---|---|
| None | 21 of 36 |
| The cap on the vote deadline stretches | 24 of 40 |
| **The cap on a lost request stretches** | 25 of 72 |
| That, and a racing node sends no checks. Not kept | 23 of 68 |
| Both caps stretch. Not kept, since the gain is within chance, and a slow clock at the bucket would stretch the deadline too | 9 of 37 |

In seed 56 the node also took 7 s to learn its speed, and its trials filled the queue meanwhile. That has not changed.

**The vote deadline was a cause too.** After the next deal, seeds 124 and 156 failed. The racing node's longest deadline, 6 s by its clock, was 400 ms. Once the queue was longer, each of its payments aborted, and their retries kept its peers' logs busy.
We had measured that cap only at 80 requests a second, where much else fails. A deadline that has reached the cap now stretches with the clock's speed, up to four times. So a slow clock at the bucket changes nothing unless its requests take most of a second too.

| Change | Seeds that fail of 200, at 100 requests a second | Of 160, at 90 |
|---|---|---|
| None | 2 | 6 |
| A trial's key has one delete under way at a time, and a racing node pauses longer between suspects. Not kept | 1 | 5 |
| **The deadline stretches** | 0 | 0 |

At 80, 14 of 72 still fail. A sequencer that races still drops waiting proposals by the unstretched cap, which costs only time.

**Tests.** The story `a_clock_races_over_a_scarce_bucket`, at 150, `a_racing_clock_does_not_flood_a_bucket_of_100_requests_a_second`, and `trials_do_not_pile_up_in_the_buckets_queue`.
