# A takeover outlasted its bound, in a seed that did not replay alone

Kind: bug. Area: failover. Status: fixed.

Found by the simulator, in seed 1325 of `storm_of_past_databases`. It is two bugs.

## The seed did not replay

**How it showed.** The seed passed alone, and failed whenever another had run in its process.

**Cause.** The tables of built-in functions and catalogs are made on first use. The allocator counted them towards whatever that statement was measuring,
so a process's first plan weighed more in its cache than the same plan in a later run. On a real node, the first tenant paid for them.

**Fix.** `account::Lazy` makes a static on nobody's account, and clippy refuses `LazyLock` inside a node. Every run now has a thread of its own, also outside sweeps.

**Test.** `every_story_replays_exactly_in_a_process_that_has_run_it`.

## The takeover

**How it showed.** One of two nodes lost power while about half of all requests to the bucket failed. A payment waited 20.1 s, of 20.

**Cause.** With no third node, the survivor waits out the 15 s lease. The recovery then took 5.6 s, and 3.6 s of that passed with none of its requests landing.
A recovery's request was hedged once. If that was lost too, the next copy waited three round trips, and so many slow answers had raised the round trip to 1 s.

**Fix.** A recovery's request is hedged twice, as a commit's is, from the same budget. That shortens the tail and does not bound it: each request that is lost still costs up to 1 s.

**Test.** `a_recovery_whose_hedge_is_lost_too_is_hedged_again`. The sweep has its seed again.
