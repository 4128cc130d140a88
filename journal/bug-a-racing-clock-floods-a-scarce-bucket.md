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

**Tests.** The story `a_clock_races_over_a_scarce_bucket`, at 150, `a_racing_clock_does_not_flood_a_bucket_of_100_requests_a_second`, and `trials_do_not_pile_up_in_the_buckets_queue`.
