# A racing clock is believed when the bucket's clock leaps

Kind: bug. Area: failover. Status: fixed.

**This is open.**

**How it shows.** One node of three has a clock that runs 4.5 times too fast, and a link with 35 ms of lag. The bucket's clock, which had stood still, then leaps 43 s. That node replaced both of its healthy peers in 7 runs of 7,
and in none of 5 without the leap. No database was out for over 1.1 s, and each peer was replaced once.

**The cause.** Only the bucket's clock can tell a node whether its own races, and a leap seems to bear it out. The peers are then taken to [keep freezing](bug-stuttering-node-keeps-its-databases.md).
With that rule taken out, they are given up all the same, for heartbeats that seem to have expired. So it is older than that rule.

**What we did not build.** A node could distrust the bucket's dates for a while after a leap. But a node that has itself been frozen sees the same leap, and both rules would have to wait that long for a peer that really is sick.

**The test.** `known_bug_a_racing_clock_is_believed_when_the_buckets_leaps`.

**The fix,** later. [The judge](one-judge.md) compares no clocks. An answer is late only if it takes four of the observer's own round trips to the bucket, which a racing clock lengthens alike.
And a heartbeat expires only once the dates of the watcher's own have moved by 6 s, not counting their longest step.
The test is now `a_racing_clock_is_not_believed_when_the_buckets_leaps`.
