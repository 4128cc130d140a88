# A rerun on a node that could not hear stalled a healthy database for 3 s

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** Once [`chaos` was held to its bars](tests-as-strict-as-the-promises.md), a one-way cut stalled a healthy owner's database for 2.2 s, of 2 allowed.
The story that we then wrote, from reading, gives 3.1 to 3.3 s. We did not trace the first case beyond its times, which fit.

**The cause.** A transaction that [runs again](bug-whole-transactions-conflicted.md) keeps its precedence for as long as it waits for its only database. If the owner's replies were lost
and its own messages were not, it went on renewing that until its node hung up, and the database's writers waited.

**The fix.** Such a wait counts as work only while the owner answers pings (`gateway/ahead.rs`).

**What it costs.** If an owner is silent for over 0.6 s, a rerun there loses its precedence, and may have to run once more.

**The test.** The story `a_rerun_stops_hearing_from_its_owner`, which failed in 20 seeds of 20, and now in none of 200.
