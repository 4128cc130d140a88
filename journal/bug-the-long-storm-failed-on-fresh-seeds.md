# The long storm missed a time limit on one fresh seed in 16,000

**How it showed.** On a89d946, 3 seeds of `storm` in 85,600, 2 of `storm_of_large_transactions` in 26,800 and 2 of `storm_on_a_finite_bucket` in 1,560. Any change to a node deals new seeds.

**Causes and fixes,** each with its stories: [sealed terms](bug-a-sealed-term-stops-payments.md), [slow voters](bug-payments-miss-their-deadline-beside-a-slow-node.md),
[a judge among errors](bug-errors-kept-a-judge-from-its-verdict.md), [a slow start](bug-a-slow-start-was-followed-by-a-whole-stall.md) and
[a large write in the log](bug-one-large-write-kept-small-ones-out.md). Two were the test's own: [a split that was not declared](bug-a-storm-split-the-cluster-without-saying-so.md),
and [a limit that fell](bug-a-fault-that-ended-shortened-the-limit.md).

**Seeds that `./test` never runs.** Each build was the named commit's change on a slightly earlier base. Some ran with tighter limits, to find near misses.

| Build | Seeds | Failed |
|---|---|---|
| 47fdc28 | 30,000 of `storm` with 17.5 s for 20, and 1,500 of `storm_of_lasting_faults` with 17 s | None |
| 47fdc28 | An unfinished sweep of `storm_on_a_finite_bucket`, with 1.5 s for 2 | 8000428: the bulk writers starved while the watchdog's trials crossed the link. That was before it was sounded |
| 9080a19 | 7,000 of `storm_of_large_transactions`, 2,000 of `storm_of_errands`, 1,000 of `storm_of_lasting_faults` | None |
| 9080a19 | 1,800 of `storm_on_a_finite_bucket`, and part of 200 more | 8100322, a large write in the log. 8101836, the same, and a voter that gave up behind it |
| 258b1ed | 600 of `storm_on_a_finite_bucket` with 1.6 s for 2 | None |
| 236a74f | 2,000 of `storm`, 3,000 of `storm_of_large_transactions`, 900 of `storm_on_a_finite_bucket` | None |

That is far fewer than the 150,000, 40,000 and 3,000 that we set out to run on one build, because the machine was busy. It is too few to show that `storm_on_a_finite_bucket` fails less often
than it did. What all the fixes together cost the main job is [measured elsewhere](what-the-edge-fixes-cost.md). While no node is slow, they add a timer for each vote, and a counter for each entry.
