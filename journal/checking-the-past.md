# Checking the past, and asking the whole fleet

Kind: decision. Area: history. Status: current.

## The problem

[Reading the past](reading-the-past.md) promises that a moment holds whole transactions and never changes, whatever the clocks do. Our checker knew only strict serializability, by which every
read of the past is stale. And no client is ever told a transaction's timestamp, so it cannot simply be compared with a moment.

## What a checker can hold the past to

| Option | Why not |
|---|---|
| Sum the balances, and read each moment twice | A cluster that always answers with the opening balances passes |
| Have nodes report their stamps | It would trust the thing that it checks, and need a feature that nobody else wants |
| Each moment is a prefix of the serial order, as we first planned | It is more than we promise, or could. Under skewed clocks, the later of two unrelated transactions can have the earlier stamp |
| **Answers bound each transaction's timestamp, and no bounds may cross** | Chosen |

A read that sees a write puts that transaction at or before its moment, along with all that it read or overwrote. A read that misses a write puts it after. One pass over the dependencies,
earliest moment first, finds any crossing. That covers torn payments, a moment that changes, and a later moment that holds less.

`now()` ties moments to real time, and defeats the cluster that never moves. It is promised for one node's process, and clients cannot see a restart. So the checker counts only the transactions that began
while the asker's connection was open.

Refusing every moment would pass too. So "too old" is a violation for a moment that is 12 s or more inside the retention by the true time, and the tests count the answers.

A copy needed almost nothing new. Its rows are recorded as a transaction that read the template, during CREATE DATABASE or as of its moment. Every later look at it, or at a copy of it, must give the same digest.

The storms that look back are stories of their own, and `chaos --present-only` is the old workload. Keeping history in the existing runs would have had them delete less, and test less.

## What it found

**One jump of a monotonic clock put the whole cluster 107 s ahead.** A node estimated the bucket's time from its uptime, without a bound, and every peer followed its clock. `now()` then stood still,
and 145 reads of recent moments were refused as too old. 1,800 simulated seeds had passed, because the simulator's uptime never jumps. `chaos` showed it at once, and a clock may now lead the bucket's by 12 s at most.

**No wrong row was seen,** in 1,300 seeds of `storm_of_the_past`, 1,000 of `storm_of_past_databases`, 3,700 of the two storms of copies, and 700 of `names_are_copied_and_restored_at_random`.
Two of those seeds failed in other ways, and **neither is fixed.** The code has changed since, so the seeds no longer replay.

| Storm | What happened | What we make of it |
|---|---|---|
| `storm_of_copies` | A write of the present got 57014 after 4 s, during an outage of the bucket. It did not commit | Its node's clock was drifting, and at 15 times the speed that is a minute. The workload takes 57014 for a wrong answer, in any storm |
| `storm_of_copies_and_large_transactions` | Of two nodes, one had 322 ms added to each request, and every write went round the log. Payments between them were aborted for 20 s | The slow node's prepare waited for an upload and then for the log, and missed the vote deadline. Nothing was reading the past or copying by then. We did not show that it happens without history: 3,000 seeds of `storm_of_large_transactions` passed |

## What random faults reach

We ran 15 of the deliberate mistakes against these storms, for up to 100 seeds or 40 s each: `cargo run -p mistakes -- run NAME --story STORM --seeds 0..100`.

| Caught, by seed | Left to their own stories |
|---|---|
| `frames-without-clock`, `whole-stretch`, `forget-replayed`, `believe-the-wall` and `base-after-horizon` by 0, `past-of-the-durable` by 6, `own-stamps` by 20, `pins-are-ignored` by 31, `manifest-drops-pin` by 38, `durable-is-past` by 58 | `ignore-lock`, `fixed-in-memory`, `absent-is-fixed`, `create-in-the-past`, `copy-is-stamped-late` |

`names_are_copied_and_restored_at_random`, which has a model of every row, caught the three that we tried within its first three seeds: `pins-are-ignored`, `one-shelf-across-forks` and `pin-outlives-receipt`.
Our first storms made two copies a seed. Six clients now make sixteen.

## `query`

It is an ordinary client, which sets one moment on many connections. The past does not change, so a database whose node dies is just asked again.

| Choice | Instead of | Why |
|---|---|---|
| A database's rows wait until the last has come, in a temporary file beyond 64 KB | Printing them as they come | A retry would print some twice. Skipping those needs an order, which a statement need not have |
| One pool of connections to `postgres`, with `search_path` set for each database | A login for each database | A login costs a bucket round trip and a password hash. A statement that names a schema or reads the catalog would mean something else there, so only it pays |
| Output in the order of names, with each connection at most four ahead | The order of arrival | Two runs at one moment give the same file |

Measured twice: **40,000 merchants' balances summed exactly in 8.4 and 8.9 s,** in 61 MB, while payments went on. The estimate had been 12 s with four times the connections.
It was a test build with 4 nodes, at 8,000 tx/s, on a machine with over twice as much other work as cores. The load's p99 went over 250 ms with and without the query, so this says nothing
about its cost to others. **We have not run it at 60,000 tx/s.**

```sh
bucketbound dev --nodes 4 --dir data --port 5544 &
NODES=127.0.0.1:5544,127.0.0.1:5545,127.0.0.1:5546,127.0.0.1:5547
bucketbound bench --addresses $NODES --merchants 40000 --customers 100000 --prefix m --rate 8000 --duration 100s &
# Once the merchants are loaded. Every account opens with 100,000,000,000 cents, so this must print 0.
bucketbound query --url postgres://$NODES --databases 'm?????' 'SELECT sum(cents) - count(*) * 100000000000 FROM balances' | awk -F, '{ total += $2 } END { print total }'
```

## What two readers found

Two people who had written none of this then read it in order to break it, one the storage and one what clients can reach. No merchant reached another's data in about 250 probes, and no write got through under `as_of`.

| Bug | Fix | Story, and seeds that failed before |
|---|---|---|
| **An acknowledged restore could lose its pages.** An owner vouched for a pin from an image in memory after an expiry had listed the pins, and the image then went. It takes a slow listing and a short retention | That expiry starts again | `a_lent_image_goes_while_pins_are_listed`, 28 of 100 |
| **A sequence repeated a value** after a restore under an open transaction, in a copy made after a reservation was lost, and in a restored backup | A copy's counters begin a new life, and an era depends on the lease's holder | `a_reservation_is_undone_by_a_restore`, `a_lost_reservation_is_copied` and `a_lost_reservation_is_backed_up`, 56 of 60 |

The models missed the first because they have no images in memory. **These are left,** found by reading and not reproduced unless we say so:

- Expiry spared only pinned manifests that are older than its base. That has since been [reproduced and fixed](bug-expiry-deletes-pinned-pages.md).
- If one shard's snapshots kept failing, its changes piled up until every writer on the node had to wait. That has since been [fixed](bug-a-damaged-database-stops-the-others.md).
- A pin whose PUT lands after its receipt was deleted keeps its snapshot from being erased.
- On a cluster that began as a backup, `verify` does not report pages without a database.
- Seen: `SELECT now()` waits a second for a paused peer, whatever `statement_timeout` is. And as a startup option, `as_of=now` is taken for 1970.

**Some tests are weaker than they were.** The 15% of storms that have default tuning now keep a day, and so delete no pages. `scale soak` runs with a short retention, and not the default.
`damage.rs` no longer bounds a large database's LISTs. And history is in the denominator of `scale restart`'s share of snapshots fetched again.
All four have [since been made good](tests-as-strict-as-the-promises.md).
