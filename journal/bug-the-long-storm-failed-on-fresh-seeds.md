# The long storm missed a time limit on one fresh seed in 16,000

Kind: bug. Area: testing. Status: fixed.

**How it showed.** On a89d946, 3 seeds of `storm` in 85,600, 2 of `storm_of_large_transactions` in 26,800 and 2 of `storm_on_a_finite_bucket` in 1,560. Any change to a node deals new seeds.

**Causes and fixes,** each with its stories: [sealed terms](bug-a-sealed-term-stops-payments.md), [slow voters](bug-payments-miss-their-deadline-beside-a-slow-node.md),
[a judge among errors](bug-errors-kept-a-judge-from-its-verdict.md), [a slow start](bug-a-slow-start-was-followed-by-a-whole-stall.md) and
[a large write in the log](bug-one-large-write-kept-small-ones-out.md). Two were the test's own: [a split that was not declared](bug-a-storm-split-the-cluster-without-saying-so.md),
and [a limit that fell](bug-a-fault-that-ended-shortened-the-limit.md).

**Seeds that `./test` never runs.** The early builds were the named commit's change on a slightly earlier base. Some ran with tighter limits, to find near misses.

| Build | Seeds | Failed |
|---|---|---|
| 47fdc28 | 30,000 of `storm` with 17.5 s for 20, and 1,500 of `storm_of_lasting_faults` with 17 s | None |
| 47fdc28 | An unfinished sweep of `storm_on_a_finite_bucket`, with 1.5 s for 2 | 8000428: the bulk writers starved while the watchdog's trials crossed the link. That was before it was sounded |
| 9080a19 | 7,000 of `storm_of_large_transactions`, 2,000 of `storm_of_errands`, 1,000 of `storm_of_lasting_faults` | None |
| 9080a19 | 1,800 of `storm_on_a_finite_bucket`, and part of 200 more | 8100322, a large write in the log. 8101836, the same, and a voter that gave up behind it |
| 258b1ed | 600 of `storm_on_a_finite_bucket` with 1.6 s for 2 | None |
| 236a74f | 2,000 of `storm`, 3,000 of `storm_of_large_transactions`, 900 of `storm_on_a_finite_bucket` | None |
| 91a9b6b8 | 105,000 of `storm`, 27,200 of `storm_of_large_transactions`, 2,040 of `storm_on_a_finite_bucket` | Finite 2000994: [an old sounding](bug-an-old-sounding-holds-back-a-lost-upload.md) |
| 0109f06a | 1,500 of `storm_of_sick_nodes` | 6111: [a sick node is replaced late](bug-a-prompt-node-would-not-wait-for-slow-voters.md#still-open) |
| 8e161353 | 90,000 of `storm`, 23,200 of `storm_of_large_transactions`, 1,740 of `storm_on_a_finite_bucket` | `storm` 2003091 and 2081583: [a late heartbeat](bug-a-late-heartbeat-prolongs-a-dead-nodes-lease.md) |

The last three rows are of those very commits, and their failures are open bugs. No build has had the 150,000, 40,000 and 3,000 that we set out to run.
**So a change that deals new seeds can still fail the long storm on 32 cores.** The last such change failed two seeds: [one](bug-a-prompt-node-would-not-wait-for-slow-voters.md) for a bug, and [one](bug-two-tests-misjudged-the-fixes.md) for a fault of the test.

What all the fixes together cost the main job is [measured elsewhere](what-the-edge-fixes-cost.md). While no node is slow, they add a timer for each vote, and a counter for each entry.
