# A busy role that fell into debt never got out, and drivers put it there

Kind: bug. Area: speed. Status: fixed.

## How it showed

One database under a merchant's role had a p99 of [up to 5 s](where-the-microseconds-go.md). On a crowded machine it settled at 2,400 tx/s on three nodes, which is 800 for each, and so one charged turn for each request.
`pgbench -M extended` with 200 clients of one node, each sending BEGIN, one UPDATE and COMMIT, did 396 transactions a second under a role and 1,935 as `postgres`. 0.2.0 did 393 under a role.

## Three causes

| | Fix |
|---|---|
| **Turns were timed by the clock.** Those that seemed long had had a processor for only a fifth to a quarter of their time | The thread's processor time says whether a turn was brief: `host/src/fair/turn.rs` |
| **A request that met a debt left the plain path.** The usual way costs more, and was charged, which kept the next request in debt | It waits in the same line, and is then read as a plain one |
| **Describing any statement but a query used up a turn,** which is charged as 250 µs. libpq describes every portal, those of BEGIN and COMMIT too. So a role had 400 open transactions a second through each node, on any machine | A statement that only steers its transaction or sets something, and has no parameters, counts as one unit of work |

We had suspected only the first. Counters showed twice as much charged as all long turns had taken, which led to the others.

## What each gains

A `quick` build had a switch for each of the first two. Its machine had three times more work than cores, so only the ratios say much. Every answer was right.
The command is `bench --merchants 1 --mix 55/45/0 --style pipeline --begin --connections 2400` under a role, on three nodes of eight threads.

| | tx/s | Worst p99, ms | Charged, s |
|---|---|---|---|
| Neither | 1,835, 1,695 | 6,869, 5,267 | 7.6, 7.7 |
| Processor time alone | 8,146, 7,414 | 1,887, 2,736 | 3.7, 6.9 |
| Staying plain alone, once | 11,594 | 553 | 5.7 |
| Both, once | 14,160 | 392 | 1.3 |

**Those runs also charged long turns by processor time, which was wrong.** `the_sessions_of_a_role_in_debt_end_when_their_clients_have_gone` failed once under a load of 145, with four sessions left after 20 s.
A thread that gets less than a fifth of a processor could then put nobody in debt, so a greedy role could have had all of it. A turn that is long by its own work, or that no round trip follows, is charged by the clock as before.

Then `quick` builds of e8630075 and 764b4efe, which has all three fixes and larger merges, ran in turn under a load of 55 to 75:

| | Before | After |
|---|---|---|
| That command, tx/s | 2,050, 10,959, 6,265 | 12,647, 15,805, 24,108 |
| Its worst p99, ms | 2,900, 5,059, 2,918 | 412, 316, 289 |
| That of `pgbench`, once. As `postgres` it did 2,094 | 390 | 1,988 |

## What stays as it was

A role still has a fifth of a thread for whatever is not brief, and each of its requests waits once in its line. A cancel that comes during that wait sends the request the usual way, which heeds it.
Reading a thread's processor time takes a system call, so a reading serves for 125 µs. A turn can so seem that much too long, and never too short.

A brief turn that blocks its thread is no longer charged for that. Brief runs stop at a page that they lack, so they can wait only for the node's own mutexes.
A guest whose kernel does not account for stolen time still counts a pause of its machine as the thread's, and the debt is held for a second at most, as before.

Nothing that is stored or sent has changed, and statements run the same code. In the simulator a thread's time is its clock's.

## Tests

`a_stall_counts_only_in_a_turn_that_is_long_without_it`, `a_request_that_has_waited_for_its_roles_debt_is_still_plain_unless_it_was_canceled` and `a_driver_that_describes_each_begin_and_commit_runs_into_no_debt`.
