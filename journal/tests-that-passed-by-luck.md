# Tests that passed by luck

Kind: check. Area: testing. Status: done.

`a_coordinator_killed_after_its_decision_leaves_payments_whole` failed on another machine, with a history that passed the checker.
All figures here are measured.

## Why

It held a coordinator's records for 0.7 s, killed it, and hoped that the workload had sent a suitable payment meanwhile. With a line
logged for every transaction coordinated, it failed 3 runs of 30, and its twin 6 of 30.

- Clients stop at their first transaction on the held database, so a round caught about one payment: 87 in 90 rounds.
- 74 of those were whole. The other 13 had failed on their own statements, and so had nothing to commit. None was wrongly aborted.
- In 18 rounds other nodes coordinated some of the busiest database's transactions. A round began three seconds after a node had
  rejoined, which is when databases go home, and one that has just moved is cold.

So the product was right, and the tests were wrong.

## The replacement

Amid the same workload, each round sends a payment of its own from `d0` to a new database on another node. The test reads the logs in
the bucket until it finds both prepares, and works out what the bucket implies for them. Only then does it kill the coordinator.
The other nodes can read no record until the kill, so that none of them decides first. Three payments must be caught so, and every one
must end as the bucket implied: after the takeover, and again after the loss of every node. The whole history is still checked.

A first version asked who owned `d0`, and a quarter of its payments were answered before they were caught, nearly all because `d0`
then moved. Now it waits until `d0` is at home, and caught 138 of 138. With the rest of their file, the two passed 127 runs of 127.

| Mistake, put in for the trial | The test that failed on its own payment | Rows on the two sides |
|---|---|---|
| A forced verdict is abort although the record lists the transaction | After | 0 and 0 |
| A forced verdict is commit although the record does not | Before | 1 and 1 |
| Winding up a log drops the prepares that it has no note of | After | 0 and 1 |

## The hunt for others

We ran the test programs that use real processes or real time about 1,400 times, up to thirteen at once on twelve cores, with load
averages of up to 200. To do likewise, start several loops of `cargo test -p bucketbound --test operations` under one `taskset`.
Counts are from before each fix.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `every_kind_of_client_passes_on_postgres` | 1 of 8 | A wave's first request could be delivered twice, and was counted twice | The second delivery counts as a plain write |
| The same | 1 of 28 | PostgreSQL aborted the runaway query, at SERIALIZABLE, for the flood beside it | That query runs at REPEATABLE READ |
| `refused_means_absent_and_unknown_...` | 1 of 23 | Twenty other complaints crowded "torn" out of the report | Payments are torn between their legs |
| `status_and_the_views_agree_...` | 2 of 10 | The busiest database had been idle for two seconds when `status` looked | It stays busy |
| The same | 7 of 26 | A process answered after SIGSTOP was sent. A small program did so 38 times in 200 | Pausing waits until it has stopped |
| `it_passes_a_crashed_cluster_...` | 1 of 36 | **`verify` passed a damaged roll-up.** Flipping each bit of one in turn showed that a frame's length went unchecked. That run's bucket is gone, so that it was such a bit is an inference | The length is checked |
| The same | 2 of 73 | The hash gave a node no database, and so no log. With three databases it failed 8 runs of 14, each with such a node | It starts again until every node has one |
| The same | 4 of 57 | Its nodes were killed between payments, so no prepare was in doubt. `verify` was right | Such a crash must pass too, and it then makes another, up to five |
| `a_dead_owners_...`, `an_owner_whose_clock_stops_...`, `a_killed_node_and_then_...`, `a_new_node_takes_its_share_...` | 2, 1, 1 and 1 | **`status` missed running nodes.** Seeding its random generator takes about 40 ms of CPU, which fell within the 2 s that a node has to answer. Beside 90 busy loops on one core it missed them 6 times of 6, and after the fix never. That this was the cause in those five runs is an inference | It seeds first. The last test also waits until it knows every owner |
| `a_node_cut_from_the_bucket_...` | 1 of 111 | It read the log after the first second's takeovers, which were only one | It waits for them all |
| `restarting_every_node_in_turn_...` | 1 of 136 | A proxy's port was in use. A child that another thread is starting holds a copy of the listener: a small program met that 270 times in 2,000. Again an inference | The rig waits for the port |

**Not fixed:** `a_killed_node_and_then_the_loss_of_every_cache_lose_nothing` failed once more, at a load average of 200. The benchmark asks
who owns what before it kills, and the answer took 3.8 s, so the kill came after the traffic. We tried falling back on an answer from
before the stage. That failed 16 runs of 26, since after a cold start nobody owns anything yet, and we took it out.

## A second reader

The old tests were wrong, and the two fixes to the product are right. No limit or seed was eased. The replacements are as strict, but for two, now tightened:

- The generator had stopped delivering a wave's first request twice, which eased the workload to mend a count. It does so again.
- The test of `verify` would have started again for ever if a node never got a database. Now it fails after 20 starts.

One change is missing from the table. That test used to lose the first summary in the bucket, and now loses the first that has a successor.
That is right, since a lost object shows only if another speaks of it.

The coordinator's tests caught four more mistakes: winding up a log keeps aborted prepares (rows 1 and 0), a dead coordinator is taken to have aborted (0 and 0),
forcing ignores the record that it finds (0 and 0), and a record is announced before it is stored (no payment could be caught).
With the product as it is they passed 179 runs of 179. In 151 they were short of CPU, at worst on one core beside six busy loops. In 28, processes were frozen at random
for up to 1.2 s. Of 1,085 payments, 11 were answered before they were caught, all in those 28, and each was rightly absent.

## A read that was too short to lose

`a_role_that_may_only_read_a_database_cannot_keep_its_writers_waiting` failed once in a whole `./test`, with "the attack committed". Its first attack must lose because a writer changes what it has read.
But that read took only 60 ms on a fast machine, and it rightly commits if the one writer stores nothing meanwhile, as can happen beside eighty other tests. We infer that cause, since the run kept no logs.
The gateway tries it again for a second, so it had some ten chances. That read is now ten times as long, with the same limits and assertions.

A second reader agreed that the test was wrong, but found that the longer read alone would miss a reader that keeps the lock for under 0.6 s. So, as that reader asked, the short attack stays too: it must be refused
before it has committed twenty times, and leave a row for each commit. The reader had suggested five tries, and a check of the refusal's words, where we check its code.
