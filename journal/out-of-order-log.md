# A log that acknowledges out of order, and reads that do not wait for the tip

Kind: decision. Area: committing. Status: current.

## The problem

The bucket answers in 20 to 80 ms, so one request has a median of 50 and a p99 of 80. Our reads took 73 and 158. Two rules made the difference:

- A position counted only once all before it were stored. With eight in flight, everyone waited for the slowest of eight, and one slow PUT held up the whole node.
- A read ran on the tip. On a busy shard the tip nearly always holds a prepare that was appended a moment ago, so the read waited for both of that payment's round trips.

A third cost showed only on a fast bucket. A lightly loaded log waits 30 ms between batches to save PUTs, so a client that writes in a loop took 31 ms a write on a bucket with no latency.

## What we built

**Positions count in any order.** The writer stays within 16 positions of the first that it does not know to be stored, and a successor seals 16 positions in place of one.
An entry is durable when its position is stored and its base is durable. Any position first sent after a read confirms it.

**A read runs on the newest durable version.** An owner never acknowledges an entry, or votes for it, before it knows it to be durable. So that version holds every commit that
anyone has heard of. A write that turns out to change nothing has run on the tip, and still waits for it.

**The gap between batches shrinks on a fast bucket,** in proportion, once PUTs take under 25 ms.

| Choice | Options | Why |
|---|---|---|
| What an entry waits for | The whole prefix if its shard has anything in flight; a chain of handles; **a bit mask of positions** | The first gives a shard with two writes in flight the tail of the busiest. A chain wakes a task once for each link. Entries with equal masks share one handle, and each waiter wakes once |
| The window | 8, **16**, 32 | Reasoned, not measured. 16 positions are 160 ms, in which a hedged request has nearly always overtaken a slow one. Each position costs every takeover a PUT, and leaves a seal for ever |
| Repeating unstored entries in each batch, as the decision log does | Not built | A busy shard would wait for the fastest PUT and not the slowest, but the log would be about five times the bytes |

## Measured

Three runs each, alternately, on a 32-core EPYC. [The earlier benchmarks](earlier-benchmarks.md#after-the-out-of-order-log) have the commands. **The two rules were not measured apart,** and the new build has much else besides.

| | `4406a42` | `b40ac0a` |
|---|---|---|
| Reads at 30,000 tx/s, p50 / p99 (ms) | 74 / 158-159 | 54-55 / 89-90 |
| Writes | 74 / 158-159 | 67-68 / 145-147 |
| Payments | 141-142 / 178-180 | 127 / 168-173 |
| The slowest p99 at 60,000, when 0.5% of requests take up to a second | 403-550 | 205-216 |

A write's p99 stays near a payment's, because on a busy database it builds on a prepare, and waits for that decision.

## The models

`models/wal.py` searches a writer, one or two sealers, late and repeated PUTs, truncation and collection: four cases hold in 118,000 states, and all eight mistakes are caught.
`models/commit.py` now reads the newest durable version, beside a read of the tip. The simulator has five new mistakes for the real code: `read-past-gap`, `stop-at-seal`, `one-log-seal`,
`no-log-window` and `keep-one-seal`.

## What the models could not show

- **Two threads.** A stored position wakes several handles in turn. If a reader of the tip were woken and answered before the entry's own handle said "durable", the next read would take an
  older version for the newest durable one, and go back in time. So the log marks every handle under its lock, and wakes them afterwards. We found this by reasoning. The simulator has one thread, and cannot.
- **The hint that the roles have changed** was the tip's version, and the roles are read at the newest durable one. A node could have stored the new hint beside the old roles. The hint now follows the read.
- **Two mistakes escaped at first.** `read-past-deferred` needed a read of the tip, which plain reads no longer are, so its story gained a write that changes nothing. `no-log-window` needed every sealed
  position to hang, since one refused PUT ends the log.
