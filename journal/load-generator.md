# A load generator that is cheap, honest, and checks every answer

Kind: decision. Area: testing. Status: current.

The generator shares 32 cores with the nodes and the bucket, at up to 100,000 transactions a second. What it
spends, the nodes cannot. And a figure is worthless if the answers behind it were wrong.

## Cheap

Drivers choose for themselves what shares a round trip, and do not say whether a failed transaction can still
commit. So `lab::client` is a few hundred lines on `postgres-protocol`: one write and usually one read per
transaction. Traffic comes from a few single-threaded runtimes (lanes) that share only the ledger. We did not
build a version on a stock driver or a work-stealing runtime to compare with.

Measured generator CPU per committed transaction, on a machine whose load average was 30 to 100:

| Against | Rate | µs |
|---|---:|---:|
| 3 nodes (`bench --nodes 3 --merchants 200 --rate 1000 --duration 5 --warm-up 2`) | 1,000 | 76 |
| 8 nodes (`bench --nodes 8 --rate 20000,60000 --duration 10 --warm-up 5 --patience 5s`) | 20,000 | 27 |
| A throwaway server that acknowledges anything after 50 ms; writes and payments only | 60,000 and 100,000 | 25 |

About half of the last was the kernel, by `perf`. The aim was under 25 µs, so it is nearly met, and only at high
rates, where one wake-up serves many transactions. The 8-node run loaded 40,000 databases in 16 s and audited
them in 3 s.

## Honest

- Latency runs from the moment when a transaction was due. Timers round up to a millisecond, which adds about
  0.9 ms at the median (measured). The row `(unsent)` shows all that was spent before sending: if it is large, either the
  generator lacked a core or every connection was busy.
- A failure counts as `--patience` late, even one that was refused at once.
- Throughput goes by when transactions end, so a backlog that drains afterwards adds nothing.
- The pool is fixed and shared by all merchants, as an application's is. When one node's databases hang they fill
  it, and the others' reported stall includes that wait. It also caps what an overload can send: the rest is reported
  as never having got a connection.

## Checking without a history

Recording and checking a whole history, as `chaos` does, is too costly here. Instead the generator is the only
writer of its accounts, and keeps three counts for each: acknowledged, seen by a read, and not known to be refused.
A read must fall between them, and its statements must agree with each other. Half of all reads go to the
merchant's most recently written account, since a read of a random one would hardly ever follow a write closely enough
to be stale. Row contents follow from the seed and the id, so the audit compares every stored row while
remembering only ids and fates.

This finds stale reads, torn snapshots, and lost, doubled, torn or forbidden writes; `crates/lab/tests/bench.rs` provokes each on
PostgreSQL. It does not find a cycle across databases, because each read stays in one. That is left to `chaos`.

One payment in 200 overdraws its account on purpose. Without that, a healthy run would refuse nothing for good, and
"a refused payment is absent" would be checked on an empty set.

A known gap: the audit is not one snapshot. A payment that was given up as unknown, and commits between the audit's reads
of its two databases, would be reported as torn. That errs on the side of alarm, and has not been seen.
