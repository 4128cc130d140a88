# A slow payment gave up on a node that was rejoining

Kind: bug. Area: committing. Status: fixed.

**How it showed.** In the simulator, a payment that had worked for 6 s got 40001 after a participant was paused for 0.7 s. It took one seed in 4,000, on 72f09c61 too.

**The cause,** from the times in its trace. A node that wakes and finds its peers silent refuses their transactions for a while. The coordinator's three reruns ended within that.

**The fix.** While that is the answer, it makes as many more as outlast the refusal. A participant that is still silent gives another cause, and gets no more.

**The test** is `a_slow_payment_outlasts_a_silence`, whose seed 13 failed without it.
