# Making the tests as strict as the promises

Kind: decision. Area: testing. Status: current.

Some tests asked for less than the documents promise. [The simulator](bug-the-simulator-was-kinder-than-the-promises.md) and [the comparisons with PostgreSQL](bug-the-comparisons-passed-differences.md)
came first, and these are the rest. They showed three bugs:

- [A rerun on a node that could not hear stalled a healthy database.](bug-a-deaf-rerun-held-up-a-database.md) Fixed.
- [In a cluster of two, one slow link could stop payments.](bug-a-pairs-slow-link-stopped-payments.md) Fixed.
- [Reruns on a busy database wait over 10 s for an answer.](bug-reruns-queue-for-ten-seconds.md) Open.

A test that fails now and then blocks every change. So `./test` gained only what passed every time on a machine with two to six times as much work as cores, and it runs each of those with nothing beside it.
That takes about five minutes more. The rest is `./test long`, which is run by hand.

## Recovery times on real processes

`./test` ran `chaos` only with `--promises-only`, which holds the 30 s and none of the tighter bars. Without it, all of twelve runs failed. One cause was the reruns. The other was in `chaos`:
it left out the commits before an episode, so one slow request that had begun earlier passed for an outage of its databases, of up to 10 s. Outages now come from the whole record, and any that overlaps an episode counts in full.
Later a database was handed to the victim just after `chaos` had asked who owns what, and its 10.7 s counted as a bystander's. It now asks again a second into the fault.

| Lone faults | Episodes | Victim's databases back | Others' stall, of 2 s | Answer, of 5 s | Run by |
|---|---:|---|---|---|---|
| Kills and SIGTERM | 95 | 2.0 s, of 5 | 1.0 s | 2.0 s | `./test` |
| Pauses | 57 | 15.7 s, of 20 | 1.0 s | 3.5 s | `./test` |
| Cuts | 39 | 10.6 s, of 20 | **2.2 s** before the rerun's fix. **3.1 s** once since, and otherwise 1.3 s | **5.3 s** once, and otherwise 4.6 s | `./test long` |

Those are the worst of each, at load averages of 40 to 200. A cut from the bucket is answered by a deadline at about 4.3 s, which leaves too little room for `./test`. The one miss was sent a second before the cut.
**The stall of 3.1 s is unexplained.** It was a partition in `cut_off_owners_are_replaced_within_their_bars`, about when the last fault's victim takes its databases back. The test did not keep its record, and two more runs gave 1.0 and 0.7 s. We have since found [a likely cause](bug-a-gateway-waits-for-the-last-owner.md).
Reruns are held to the same 5 s in a column of their own, which is the one figure that these tests let pass.

## Hostile tenants

The scene `backlog` narrows the link so that one upload lasts the scene. At the test's 8 s that gave four times the default's link, even after [the scene was replaced](bug-the-scene-backlog-starved-its-own-load.md).
A second test now runs it at the default length.

**The bar of 1.5 times on the others' p99 is still not in `./test`.** A short scene has 800 requests, whose p99 is the eighth slowest, and the full size takes eight minutes. `./test long` holds it.

## The four tests that history weakened, and a doubled limit

| Was | Now |
|---|---|
| The storms with default tuning keep a day, and delete no pages | They still do. `storm_at_the_usual_pace` has the same tuning and no history, and about as many seeds. A test demands that it deletes pages |
| Nothing bounded a large database's LISTs | `a_large_databases_expiry_lists_each_lane_once_however_much_history_it_keeps` allows ten to an expiry, over thousands of objects. The old bound, of none for most snapshots, was that of a design without history |
| History was in the denominator of `scale restart`'s share of snapshots fetched again | What the nodes report as history is taken off |
| `scale soak` ran only with a retention of a second | `--keep-history` leaves the default, and holds all but the bucket's size level. A run of 15 minutes, at 300 updates a second, met every bar |
| A dropped chain of copies was given 120 s to go, and not 60 | The first 60 s are the walk that finds databases without owners, so that test keeps its limit. A second gives them owners, and has the 60 s. It took 13 |

## The audit

`isolation.py` and `past.py` are in `./test`. They judge answers and not times, and passed each of nine runs. The other programs take half an hour. `run.py` also times refusals and
demands that its faults land, and [has failed on both](the-check-after-the-harder-fixes.md) on a busy machine. They are in `./test long`.

## PostgreSQL's regression scripts

`./test` fetches those of 15.20 from Debian's sources, and fails on any difference that is not [one of the 201 that were read](reading-the-regression-scripts.md), or one of four that go by the clock. Statements that call `random()` are not held.
The same 201 came in each of six runs, and twice two of those four. A refusal is no difference, so this does not notice one more. **Once Debian no longer offers that version, `./test` says that it skipped them,** and the list must be made again for the next.

## The promises that had been narrowed

We compared the documents with those from before each narrowing. The cluster of two was the one promise that had been put back with no test, and it did not hold.
