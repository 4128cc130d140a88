# One pool of tests

Kind: decision. Area: testing. Status: current.

`./test` took 42 minutes on 32 cores, since cargo runs one test binary after another, and most tests on real processes sleep. The goal is 25 minutes.

Installs, lints and models now run beside the build, and cargo-nextest runs every test in one pool. Sweeps of the simulator fill every core, and would make the tests on real clocks miss their times.
Their own clock is simulated, so they run at idle priority and take what is left.

These times are from a machine that was also doing other work.

| Part | Takes |
|---|---|
| The 844 tests that are no sweeps | 276 s in the pool, and 4,900 s added up |
| Every story | About 240 minutes of processor time |
| The long storm | About 0.2 s of processor time for each of 125,000 seeds |

**So the goal is not met: the sweeps alone need over 20 minutes of 32 cores.** We had believed a comment that gave the long storm two minutes. Its seeds used to depend on the number of cores, and are now those of 32 everywhere, so 8 cores take four times as long.

Optimising the simulator at level 2, without debug assertions, made a seed 25% cheaper. We did not take that, since it checks less. Its profile is flat, with 8% in the allocator.

**What went wrong.** The mistakes' copy was first built inside its test, at idle priority, and did not finish in eight minutes. It is now built before the pool.
A sweep stopped at its first failing story, which hid the rest until the next run. It now goes on. The test of a hanging cache disk fails if `target` is in memory, where reads reach no device.

**A second look found no shortcut.** No function has over 6% of a storm's time. Reusing freed blocks, as a node's threads do, showed no gain, though we timed it only together with a new thread for each seed.
`impatient-heirs` takes a minute or two of processor time for each seed, since the mistake makes its story five times as long. At idle priority that looks like a hang, and we once ended it for one. It is caught in 8 seeds of 8.

## Level 2, and an earlier start

The goal became 30 minutes. Sixty seeds of the storm, with three builds run at once on a busy machine, all with their assertions:

| Build | Processor time | |
|---|---|---|
| Level 1, as `cargo test` builds it | 11.7 s | |
| **Level 2, in 16 units** | 9.7 s | The same transactions committed, so a seed replays at either level |
| That, with thin LTO | 9.7 s | |

`./test` now builds at level 2 without line tables, and starts the long storms while the mistakes are being built. The simulator also looks at its timers only when one may be due. That took about 5% of its profile, and we did not time the change alone.

**The goal is missed.** Level 2 raised the build from 77 minutes of processor time to 134, the latter beside sweeps.

**What went wrong.** At level 1 crates share generic code, and at level 2 they do not. Five programs each compiled every story or a whole node again, for over two minutes, because `STORIES` was a constant and `restore` an `async fn`.
The 93 test programs have not been joined. `./test merge` and `--profile quick` have not been timed.

## What stands between 40 minutes and 30

With the machine to itself, a whole run took 40 minutes: 4 to build, 4 more until the mistakes were built, 30 for the pool, and 1.5 for the recovery times. The storms keep every core busy from the fourth minute, so only less work can shorten it.

These are minutes of processor time at level 1, on a busy machine. They are scaled from six seeds of each long storm, and one of each story.

| Part | Minutes | |
|---|---:|---|
| The long storms | 890 | `storm` has 186, and `storm_with_chores` and `storm_of_delays` 93 each |
| Every story | Under 490 | That counts 60 seeds for each of 455. The costliest have only 16 |

A quarter of that would have to go. By call graph, a seed of `storm` spends 13% in the simulator's executor and clocks, 6% in sessions, 5% in peers' calls, and under 5% in each other module.
A perfect executor would save under four minutes, so we left it. A recorded profile might save more, but it needs two further builds in each run, or a second profile to keep up to date. We did not try it.
Fewer seeds would meet the goal, and would drop what it says to keep.
