# A moment and the present ordered two writes differently

Kind: bug. Area: committing. Status: fixed.

Found by an independent test, run by a model: at least two cycles in 204 queries of a fleet table, the first with no fault.

Two transactions write one database each, at the same time. A has the earlier stamp, but its log is slower. A fleet table's moment falls between the stamps, so its query waits for A, and sees A without B.
Meanwhile a reader of the present sees B, which is stored, and then misses A, which is not. No serial order has both readers. `bucketbound.as_of` with a fresh `now()` did the same, in 0.2.0 too.

Working it through showed a second cycle, which needs no reader of the present. While the moment is on its way to a node whose clock is behind, a peer acknowledges B beyond it, and the slow node then begins A within it.

## The rule

A moment has a place in the order if there is an instant such that no write beyond it takes effect earlier, and all that begins later comes after every write within it.
Then take the present's order, and move to the front those writes and the reads that lack any of them. All of these began before the instant, and all the others ended after it, so real time is kept.

Three waves make that instant: pause each log, tell the moment, resume. [The code](../crates/node/src/cluster/ordering.rs) has the steps.

| Option | Outcome |
|---|---|
| Reads wait for every unsettled write | Slows every busy database for ever, and leaves the second cycle |
| Writes beyond the moment wait until all within it are stored | No rule for reads, but every write of that time waits for the slowest log and decision of the cluster |
| Pause nothing, and give the moment up if something got out early | Never succeeds where a PUT is quicker than two waves |
| Pause the sending of batches | Adds the waves to every write in flight. Pausing only the news that a batch is stored hides them behind the PUT |
| Choose a moment in the future, and save a wave | Pushes every clock ahead, for a pause that is hidden anyway |
| **Pause that news, and have reads take in the writes within the moment** | Chosen. It is the only one that was built |

- **A pause lapses** after 200 ms, or up to 800 ms if the last wave was slow. The moment is then given up, so no answer rests on that clock. A busy cluster with one link of over about 0.3 s gives 40001 for moments until it goes round that link.
- **A prepare may be stamped within the moment and still be on its way,** so a read waits for a coordinator's lock. Our first design left it at that, and one `SELECT now()` would have kept readers out for the whole of a long migration.
  So a read waits 200 ms, or not at all for a slow holder, and then has a stamp within the moment refused. Refusing at once would abort a payment, and rewind a busy database, at many a moment.
- **A joint snapshot** is refused a pin that lacks some of the moment. Giving it the later version instead would tear a payment, if another owner had not been told yet.
- **A node that kept a batch back confirms its log** as it resumes, since a successor may have shown that batch. And the listing after the time mark must show no node that took no part.
- **The feed and a standby's shipper** agree on moments many a second, and promise only the order of stamps. They keep the old two waves, as does a cluster in format 13.
- **A time of day cannot be put in order afterwards.** That would take the first option, and a wait for the clocks' skew at every commit. [The manual](../docs/guarantees.md#6-a-past-moment-holds-whole-transactions-and-never-changes) says what it holds.

## Cost

A moment takes two more waves. Two atomic loads are added to a read. The p99s in ms, on the simulated clock, where work takes no time:

| `sim forecast --rate 5000 --seconds 8`, seeds 0, 1 and 2 | Read | Write | Payment |
|---|---|---|---|
| Alone | 83, 88, 84 | 129, 135, 129 | 150, 159, 151 |
| `--sum-after-millis 700` | 85, 88, 85 | 131, 134, 129 | 150, 159, 150 |
| `--sum-after-millis 0` | 86, 92, 86 | 132, 135, 131 | 152, 157, 153 |

On 8 nodes at 20,000 tx/s, one seed, they went from 80, 124 and 140 to 84, 127 and 143. The reads' p99.9 in the table's runs rose from 93-103 to 103-118. `a_repeated_sum_adds_under_a_tenth_to_each_p99` holds the middle row to the first.

## How it meets the rest

It changes only which version a read of the present begins on, and when a batch counts. So rights, savepoints, cursors, stored code, partitions, expiry and memory are not concerned.
Leased reads, interactive transactions, descriptions and `pg_database` follow the rule too. A copy of the present reads one database at its own stamp. A shared database's copies are recalled before its change is stamped. Row locks are as before. A failover or a new node during the waves makes them begin again.

## Tests

`models/ordering.py`, the six stories of `stories/ordering.rs` and the seven mistakes of `ordering.toml`. `a_fleet_table_and_the_present_agree_on_the_order_of_two_writes` is the first reproduction.
The storms of the past, and `chaos`, now read fleet tables too. Their checker puts those reads, and reads as of a `now()`, into the one graph of dependencies. With `read-short-of-the-moment`, 2 of 300 seeds of `storm_of_the_past` fail.

## What is left

- Only the model catches a node that resumes without confirming its log. A story needs a whole takeover within one pause.
- The cost has not been measured on real machines, where a stalled node makes a wave outlast a PUT.
