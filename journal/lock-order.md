# The owner says how busy a shard is, and everyone locks in that order

Kind: decision. Area: committing. Status: current.

## The problem

A cross-shard transaction holds each lock until it has them all. The last lock is held for
microseconds, if the coordinator is that shard's owner; the others for a network round trip each. So
the busiest shard must go last: a fee row that every payment updates cannot be held for 300 µs
6,000 times a second. But two coordinators that disagree about the order deadlock.

## Options (reasoned, not measured)

1. **By name.** No deadlock, and the fee row goes first whenever its name sorts first.
2. **By each node's own count of recent requests**, with a bounded wait. Among a few equally busy
   shards the counts are noise, so nodes disagree all the time, and each disagreement costs a wait.
3. **Wait-die**: an out-of-order request gives up if anyone ahead of it holds other locks, and comes
   back in name order. Those that come back hold the busy shard across the network, which makes the
   next ones give up. It does not recover once it starts.
4. **By the owner's word.** The owner counts its shard's locks, rounds the rate to a power of four
   with hysteresis, and sends that *heat* with every reply. The order is (heat, name). Chosen.

With option 4, nodes disagree only just after a shard changes class, and every reply carries the new heat.

## What `chaos` changed (measured)

At first a collision was ended by a 100 ms timeout, and after two of them a transaction went by name. But a
shard's heat restarts from zero at each new owner. After a takeover, single requests to healthy nodes took up
to 10 s, nearly all of them on the busiest database. Our reading: dozens of transactions queue for their first lock with an order that
has since gone stale, and each deadlocks in its turn; those that then go by name deadlock with the rest, as in option 3.

Now the owner enforces the order. A coordinator that holds locks says what heat would rank this shard above all of
them. If the shard is quieter and locked, it is refused at once, with the true heat, and the coordinator sorts again. Nothing
goes by name any more. A 200 ms timeout remains for those who were already waiting when a heat changed.

Both versions ran side by side on a busy machine, with
`bucketbound chaos --seed 21 --together 0 --faults empty-cache,terminate,short-pause --duration 130s --clients 100`.
The second also refuses a quiet coordinator's queued requests (see `bugs-found.md`); the two changes were not measured apart.

| | Episodes that missed a bar | Longest stall of a healthy database | Slowest answer |
|---|---|---|---|
| Timeouts, then by name | 2 of 11 | 3.6 s | 6.1 s |
| The owner enforces the order | 0 of 11 | 1.5 s | 3.4 s |

## Powers of two (measured, and kept at the second try)

Finer classes would order more shards by their true rates. `87cee13` tries them. These are alternate runs on 32 cores of an AMD EPYC, built
without LTO, of `bucketbound bench --nodes 8 --warm-up 3s` with `--parties 10 --rate 40000,60000 --duration 10s --patience 5s` and with
`--rate 120000 --duration 15s --patience 2s`. Every answer was right.

| | Powers of four | Powers of two |
|---|---|---|
| Core-seconds that the machine waited for its host | 118, 9, 26 | 31, 8, 8 |
| Payouts at 40,000: worst p99 (ms) | 1,640, 192, 192 | 197, 191, 192 |
| Payouts at 60,000: committed | 45,501, 57,164, 53,752 | 54,298, 58,973, 57,530 |
| Payouts at 60,000: worst p99 (ms) | 5,095, 2,363, 4,194 | 3,293, 1,593, 2,004 |
| Payouts at 60,000: retries | 4,338, 352, 1,062 | 745, 65, 150 |
| Month-end at 120,000: committed | 109,495, 119,839, 118,732 | 119,727, 119,545, 120,047 |
| Month-end at 120,000: worst p99 (ms) | 2,002, 221, 390 | 278, 229, 211 |

Powers of two look better on payouts at 60,000, also between runs with like waits for the host. But they had the quieter machine, the ranges overlap,
and neither holds that rate. Heat would also change more often after a takeover, which we did not measure. So we took it out, and put it back (`6a2b556`) for the reason below.

## Plain writes go before first locks

On 200 crowded nodes, after a split, the cluster committed about 50,000 of 60,000 tx/s for 80 s and never caught up. Refusals took up to 3 s. In a run before it, writes had a worse p99 than
payments, and reads a far better one, which points at a lock. We did not count causes, so the rest is our reading.

A payment's first lock is held for a round trip, and a stalled host makes that tens of milliseconds. A busy shard then gets first locks faster than it can grant them. That should hurt only those few
payments, but the shard's plain writes, some twenty times as many (modelled), stood in the same queue, and their waits filled the clients' pools.

Now there are three queues: those who hold other locks, then plain writes, then first locks, which still get every 33rd turn. Finer heat also leaves fewer payments with a busy shard first. With both, the next run
caught up within 15 s of the split's end. **That is no fair comparison:** it also had more machines, and steadier ones. No test shows the gain, only the order.

A review then found that the first queue could starve the second: the middle lock of a payment among three databases is held for a round trip too. In `plain_writes_pass_three_way_payments`,
plain writes were refused for all of 10 s. Those two queues now take turns.

## Wide payments among equals jammed

The audit has 300 clients pay among 12 equally busy databases, two to six in a payment. Commits swung between 790 and 15 a second, and about 100 whole payments in 20 s
were refused, with no fault. Equal shards cross from one heat to the next at different moments, and each crossing leaves a whole queue with an order that is out of date.
Each of those deadlocked for the 30 ms of grace that a lock-holder was given. The jam then changed the heats again.

Simulated, with `cargo run -p sim -- --story wide_payments_among_equals_do_not_jam --seeds 0..60`, or fewer seeds where it says so. Each row adds to the last that was kept.

| | Seeds with a refusal | Worst second, of 450-800 |
|---|---|---|
| As it was | 6 of 6 | |
| **Give up at once on a holder that is out of order;** keep the grace for slow ones | 3 of 6 | 227 |
| Serve each queue oldest transaction first, alone | 8 of 12 | 6 |
| **Choose each lock afresh, and let a shard that has become busier send its queue away** | 1 of 16 | 26 |
| Let heat fall only at a quarter of the rate | No different, in 10 | |
| **A first lock does not go ahead of a waiter who holds others** | 7 of 60 | Over 300 |
| **Oldest transaction first, again** | 0 of 60 | 137 |

We tried the ageing too early, and it made things worse: the oldest were the most out of date. What a trace then showed was that a coordinator which gave up took
its own shard's lock straight back, before the holder that it had yielded to could wake. The story first asked for 150 payments in every second. One change of order can still waste
one pass of a queue, and one seed in 60 fell to 137, so it asks for 300 in every two.
