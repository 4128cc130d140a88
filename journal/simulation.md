# Simulating the real node

Kind: decision. Area: testing. Status: current.

## The problem

The protocol's hard cases are a few requests in one unlucky order, and real processes reach a handful of such orders a minute.
Small models had covered the rules one at a time, but not the code, nor the rules together. The worst bug that we found lay
between two rules that were each right (`bugs-found.md`).

## Decisions

**Our own executor.** A node takes its clock, tasks and randomness from a `Machine`, so the executor is one short file. It can do
what a general runtime cannot: pick the next task at random, pause or kill one process between any two polls, and give each
process a clock that drifts or stops. Each poll also costs 1 to 60 microseconds, so timers fall between the steps of a busy node. We
did not build it on tokio's paused clock, which is one clock for all.

**Clients speak the wire protocol.** The workload and the checker are those of `chaos`, on in-memory streams. Calling the node's API
would be cheaper, and would have missed the bug in how sessions treat savepoints.

**The judge does not look inside.** It sees what clients saw, whether every database serves again, and whether a node panicked. A panic
ends only that node, as in production, so we still learn what clients would have seen.

**A request outlives its sender.** The bucket runs each one as a task of its own. Half the stories are about a write that lands after
its sender has given up or died.

**A refusing port instead of a lease's 15 seconds.** Most races need an owner that has been replaced and does not know. Making its port
refuse gets there in 200 ms, so six runs in ten have a storm of under five seconds. One in ten is long enough for real expiry.

**A few kinds of fault for each seed,** with chores at any pace between 50 ms and seconds, and page thresholds so low that a dozen
pages behave like a large database.

**Three storms.** The plain one missed ten of the deliberate mistakes (`testing-the-tests.md`), so `storm_of_delays` keeps several
kinds of request held up at all times. `storm_with_chores` adds schema changes, sequences, large rows and dropped databases.

**Stories beside storms.** A seed means something else after any change to a node. A story holds or freezes chosen requests, by verb
and part of a key, and leaves the rest to the seed. It may go astray under some seeds, so the tests run many.

## What it costs

Measured in the test profile on a busy machine: a plain storm takes 40 ms of CPU on average, simulates 13 s, and commits
78 transactions. One with chores takes 64 ms. `./test` runs 2,400 storms for each core, about two minutes' worth.

## Sweeps

Each is `cargo run -p sim -- --story STORY --seeds SEEDS --threads 12`. Earlier, shorter sweeps found the bugs in `bugs-found.md`.

| Commit | Story | Seeds | Simulated | Committed | Refused | Unknown | Failed seeds |
|---|---|---|---|---|---|---|---|
| 0b0ce01 | `storm` | 0..100000 | 355 h | 7,824,252 | 2,939,516 | 589,293 | 0 |
| 0b0ce01 | `storm_with_chores` | 0..15000 | 57 h | 1,189,104 | 435,128 | 88,947 | 0 |
| 50c5ade | `storm_of_delays` | 0..30000 | 103 h | 2,267,451 | 1,110,886 | 221,364 | 0 |
| 50c5ade | Each of the other 28 | 0..1000 | | | | | 0 |

## What we got wrong

- We expected the bugs to be in sealing and deleting, where the design is subtle. None of those that runs found was. They were in
  membership, in sessions, and where handovers meet prepares, all of which the models leave out.
- Twice the test was wrong, before it first landed. One story dropped a transaction in flight, which then committed unrecorded. And the
  chores took 57014 for a wrong answer, when a clock had jumped past the default statement timeout; they now turn that timeout
  off, and 57014 still fails them.
- The executor deadlocked when a client connected to a node that had panicked. Only a deliberate mistake ever made one panic.

## Later sweeps

`cargo run -p sim -- --seeds 0..100000` at `18dc56d`: 352 simulated hours, no failure. A second sweep, at `18b4383`, was stopped
unfinished when the code changed.
