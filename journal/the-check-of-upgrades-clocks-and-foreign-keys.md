# The check of upgrades, wrong clocks and foreign keys

Kind: check. Area: testing. Status: done.

A model that wrote none of the code ran it, on real processes and one busy machine. It recorded what clients sent and got back, and checked that against [the promises](../audit/PROMISES.md). It judged no time shorter than C7's 30 s.
It found no lost, doubled or torn payment. It found two leaks in the new foreign keys, and a feed that went on across lost commits. All are fixed, and it wrote the last fix itself.

## Payments under faults

The load has savepoints, locks, stored code, the feed, provisional sessions, joins with two changing shared databases, fleet queries, and merged writes under row security. Most of its tables have uuid keys. In all runs but the one of 19 nodes, most payments also update a table of 10,000 or 20,000 wide rows, on nodes of 192 or 256 MiB.
The faults are kills, pauses, cuts, old and empty disks, restarts of all nodes, a bucket that fails or stores late, stalls, lost and damaged maps, and `VACUUM FULL`. The counts include changes of clocks and builds.

| Build | Besides | Commits | Faults | Result |
|---|---|---|---|---|
| e8630075 | Nodes' clocks jump by 3 s to 400 days, and the bucket's leaps | 1,773 | 19 | Held |
| e8630075 | The same, with faults that overlap and a retention of 20 s | 1,541 | 42 | Held, but see below |
| e8630075 | Two runs beside 0.2.0, which end with `--finish`. In one, nodes go back and forth | 10,680 | 99 | Held |
| e8630075 | 19 nodes. Twice every owner is killed, and three or four spares are left | 2,487 | 19 | Held, with no outage over 2.7 s |
| Four branches, merged just before they landed | Faults overlap | 1,326 | 48 | Held |
| 89bb1c2c | Beside 0.2.0, with four restarts of every node | 4,821 | 25 | Held |
| 2f0c3fe3 | Wrong clocks, and faults overlap | 2,235 | 56 | Held. The checker caught all 20 forgeries of this record |
| 2c6a60ac | Beside 0.2.0 and through `--finish`, and faults overlap | 3,144 | 45 | Held |

In the second run the checker failed C47: 16 reads were refused as too old, the youngest at 13.5 s. A node whose clock is ahead refuses that much earlier, and the manual lets a clock count for about 10 s. So we left both as they are.

## The rest

| What | On | Result |
|---|---|---|
| `the_last_release_runs_beside_this_one_through_an_upgrade_and_back` | e8630075, 89bb1c2c | Passed |
| Six databases of 0.2.0 go through a mixed cluster, a roll back, `--finish`, `VACUUM FULL` and a restart. They have uuid, text and `citext` keys, partitions, policies and slots | e8630075 | Dumps' rows equal PostgreSQL's after each step. The past, a slot, a copy and both releases' backups are right |
| 25 statements that use new features, from each release's node to each release's owner | e8630075 | Each works, behaves as in 0.2.0, or is refused |
| Nine promotions under load. Eight have a drill beside them and a consumer on each database, and seven have wrong clocks | e8630075 to 2f0c3fe3 | One find. No drill or wrong name stopped a primary |
| A merchant's views, triggers and domains beside brought rows; fleet tables' rights; the ledger of migrations | e8630075 | No leak |
| 53,000 generated queries and writes, with joins across databases and fleet tables. 25,000 came after [the new rewrites](more-cliffs-in-what-orms-send.md) | e8630075 to 2c6a60ac | All have PostgreSQL's rows. Another 1,500 got 0A000, and 58 timed out |
| Three runs that use and delete keys of another database, under 12 faults each | 5e119e2b to 2c6a60ac | No orphan |

## After the last fixes

The same programs ran again on a test build of 411c67d1. The record held for 2,177 commits under 43 faults that overlap, with wrong clocks, and for 4,217 under 24 beside 0.2.0.
Of the scripts below, 235 held as they are, and the same six once adapted. We stopped the other two, of which one is the older recorder.

## The scripts of earlier bugs

| Build | Scripts | Held as they are | Held once adapted | Others |
|---|---|---|---|---|
| e8630075, release | 243 | 236 | 6 | The older recorder, below |
| 89bb1c2c, dev, with those adaptations | 242 | 240 | | Two failed while setting up, and held on 2c6a60ac. One lacked a file that we had moved. The other got no PostgreSQL answer from a port, which we take for two clusters drawing the same |
| 2c6a60ac, dev | 107 about SQL, names and rights, until time ran out | 107 | | |

Five start nodes on a backup, which now takes `promote`. One expected a second session not to wait for a row, and it now waits as in PostgreSQL.

**The older recorder fails as it is written.** It needs `promote` too. It then reports 14 deadlocks with no cycle, on e8630075 and again on 2c6a60ac, since it takes an UPDATE without `RETURNING` to lock nothing. Now that [ids follow updates](bug-a-blind-update-puts-no-ids-in-order.md), that is out of date. By PostgreSQL's rule all 83 deadlocks have a cycle.
On e8630075 it also gave up on three whole transactions after 50 s. Interactive ones waited nearly as long, so we infer a queue for locks, and not starvation. That did not recur on 2c6a60ac.
Its 64 clients take busy rows in any order and draw ids, and **they commit half as much as on 0.2.0:** 1,622 and 1,777 against 3,440, in one run each. We take that for the price of the locks, and did not trace it.

## Finds

| Find | Fixed in |
|---|---|
| With clocks that differ by seconds, a consumer that had lost commits went on at a promoted standby with no error (C58f) | 3f597dab |
| The manual did not say that a slot from before the seed is lost | 9e681746 |
| A merchant's trigger or default on its stand-in ran as the administrator, and read past row security. A merchant could also make up a stand-in | By 57cec77c |
| `DROP SCHEMA public CASCADE` took used keys away, and a key of another type got 40001 for ever | By 57cec77c |
| With row security on the referring table, its stand-in showed the hidden rows' keys, and took absent ones | 2c6a60ac |

## What is left

- A role with `CREATE` on a database can put an absent key in its stand-in, as it can drop the constraint.
- `now()`'s place in the order, and the order of ids, were judged only after `--finish`.
- Not tried: distant buckets, a map that shrinks, clocks that run at a wrong rate, and a release build later than e8630075.
