# Leased reads, and a takeover that waits only for those who used them

Kind: decision. Area: committing. Status: current.

**Problem.** A read waits one bucket round trip to learn that its owner has not been replaced. Some clients would rather trust a clock.

A stored log position gives its writer one second from when it was first sent, and a successor waits 1.2 s after the seal. `models/read_lease.py` has the rule and ten ways to get it wrong.

## Who waits

| Option | Cost of a takeover after a crash |
|---|---|
| Each successor, when it first learns of the sealed log | 1.2 s on each node, and again whenever it has forgotten the log. Not built |
| Whoever seals, before it publishes the log's index | 1.2 s once, partly beside other work. But every cluster pays, though leased reads are off by default. Not built |
| **The same, only if the log is marked** | Nothing, unless that node has served a leased read. Chosen |

Any connection may ask for a leased read, so no setting can say whether a lease exists. The log says it: a node marks its batches from the first such request on, and only a marked batch gives a lease.
The price is that a node's first leased read waits once. A marked batch can be truncated away within the second, so truncation points carry the mark too (`truncation-forgets-read-lease`).

## What we nearly got wrong

- Rust's `Instant` stops while a Linux machine is suspended. The lease uses `CLOCK_BOOTTIME` (`read-lease-misses-suspension`).
- "No write trusts a clock" is not true by itself. COMMIT compares everything, but `setval` takes effect without a COMMIT, so its argument is read again, confirmed.
  A grant is tied to its database by a confirmed read too.
- A transaction that turned to `confirmed` halfway would go on reading its leased version. So it keeps the setting that its first statement had.

The figures are in [snapshots-without-locks.md](snapshots-without-locks.md).
