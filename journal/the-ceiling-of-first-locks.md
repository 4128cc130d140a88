# All brief waiters pass after a first lock, and what would lift its ceiling

Kind: decision. Area: committing. Status: current.

Payments now [share that lock](sharing-a-first-lock.md). What follows still holds for those that cannot.

**The problem.** A payment holds its first lock for a round trip. On sixteen machines at 180,000 tx/s, payments took 422 ms to get their locks, against 17 at 120,000, and their votes and decisions hardly grew.

## Where it jams

`sim forecast --nodes 16 --only-payments --merchants 200 --seconds 8`, one run each. Two payments meet 13.8 times as often among 200 merchants as among 40,000, so a low `--rate` stands for a high one.

| Round trip (ms) | `--rate` | Stands for (tx/s) | Payments' p50 and p99 (ms) |
|---|---|---|---|
| 4 | 13,000 | 180,000 | 164, 197 |
| 13 | 13,000 | 180,000 | 211, 261 |
| 13 | 18,000 | 250,000 | 215, 270 |
| 13 | 24,000 | 330,000 | 218, 275 |
| 13 | 36,000 | 500,000 | 231, **1,682** |
| 30 | 13,000 | 180,000 | 337, **1,348** |

So the locks jam at about 5,000 tx/s times seconds of round trip. And before that, a payment has ten hops in a row, so 13 ms miss the limit with no jam at all.

## What was built

**Waiters were woken one at a time.** That costs nothing in the simulator, where a task runs the moment that it is woken. On a busy node each waits for a thread in turn, and the payments among them keep their own first locks meanwhile.
`--queue-micros` now puts that wait in. When a first lock ends, every brief waiter is woken, and the next first lock is granted once those have passed.

| `--nodes 8`, one run each. Payments' p99 (ms) | One at a time | All |
|---|---|---|
| `--rate 70000 --only-payments --merchants 4000 --hop-micros 4000 --queue-micros 2000` | 273 | 266 |
| `--rate 22000 --merchants 500 --hop-micros 6500 --queue-micros 1500` | 297, and writes 263 | 294, and 251 |
| `--rate 100000 --only-payments --merchants 4000 --hop-micros 6500 --queue-micros 2000` | **1,631** | **457** |

Those are of a draft, which let younger waiters use up the turns of older ones, and failed `a_backlog_of_payments_starves_no_busy_database` on one seed. The final rule gave 460 in the last row.

**Locks that are alike get no order.** The map put twelve equally busy databases in the order of their noise. Each new order wasted a pass of every queue, and a second followed a second later.
`wide_payments_among_equals_do_not_jam` failed on one seed in 30 for that. We first blamed the waking, which is why it leaves locks alone that are wanted as a middle one.

**A payment's calls do not wait for company,** and the sequencer writes for two payments where it waited for three. At `--rate 5000 --seconds 5`, the first alone left 2 of 12 seeds over the limits of `a_busy_database_does_not_wait_for_the_slowest_put`.
The second took 3 to 12 ms off the p99s of four seeds, those two among them. By calculation it costs up to 95 PUTs a second, and nothing below 90 payments a second or above 850.

## What would remove the ceiling

This is a queueing model of the locks alone, which we did not keep: 40,000 merchants on 16 owners, and round trips of 20 ms on average. It has a perfect order, so it jams later than the simulator. It gives the p99 of the wait for locks, in ms.

| tx/s | 250,000 | 400,000 | 600,000 | 1,000,000 |
|---|---|---|---|---|
| As it is | 44 | 100 | 802 | 3,373 |
| The 4 busiest share an owner | 36 | 52 | 196 | 1,851 |
| The 16 busiest do | 30 | 37 | 52 | 357 |
| **All who wait for a first lock get it together** | 40 | 53 | 70 | **106** |

Sharing an owner needs only the map, but those 16 are an eighth of all traffic, which is more than a node can do at such rates.

To share a hold, each part runs on the same tip. Once every holder has prepared or let go, the prepares are appended in the order of their stamps, and each but the first runs again, as [after a rewind](waves-of-aborts.md).
Dependencies then follow stamps, so they close no cycle. **It is not built, nor modelled.** A part that fails on only one of its runs aborts a payment that the busier database has built on, and one holder's stall delays the others' votes. Both spread what we set out to contain.

## Stalls that spread

With `--nodes 8 --rate 60000 --only-payments --merchants 4000 --seconds 3 --hop-micros 2000`, one run each, these are the payments that followed an abort, and those that took over 250 ms.

| A new term ends a wave | `--fault kill` | `--fault pause --sequencer` | `--starved 8` |
|---|---|---|---|
| At once, and every 200 ms | 83; 596 | 1,298; 4,640 | 15,529; 11,552 |
| **After three generations, as it is** | 95; 558 | 1,303; 4,310 | 24,636; 12,188 |
| Never | 135; 601 | 1,303; 4,310 | 30,389; 12,311 |

So the timing of new terms hardly changes who is late, and we left it. In one starved run, all 7,337 aborts followed a single stall of the sequencer, before the cluster knew that it was unsteady.
Waiting longer for a silent sequencer would spare those, but a paused one already holds payments up for 0.7 s, of the 1 s that we promise.

## What would stop a million transactions a second

First locks would, at any round trip over 5 ms. [The other limits](placing-by-load-and-lateness.md#what-would-stop-a-million-transactions-a-second) stand, but for a move, which is [shorter](handing-over-to-a-warm-taker.md).

## What is left

- Model the shared hold, and try it under `--starved`.
- Save hops. A gateway could send a payment to its first lock, votes could go straight to the sequencer, and the decision straight to the gateway.
- [On sixteen machines](the-map-against-hashing.md) first locks still jammed, from 180,000 tx/s on eight owners.
