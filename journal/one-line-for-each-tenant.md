# One line for each tenant, and memory charged to whoever keeps it

Kind: decision. Area: security. Status: current.

## The problem

A second review of [the limits](attacking-the-limits.md) found three kinds of hole. Tenants were throttled one session at a time and after the work, so
more sessions meant more work. Memory was counted where it was used, and not where it was kept. And the defences hit the customer's own application,
which is one role with large pools. Each finding is now a scene of `chaos --hostile`, and we ran those against the old nodes first, to see them fail.

## Time

**A tenant in debt waits in one line, with all its sessions, before the work.** The cost of a turn is known only afterwards, so the next in line goes only
when that has been paid. The line is a fair mutex, which replaced naps of random length. Debts are kept by name, where 40,000 tenants shared 16,384 slots.

Three ways past that line showed only on real processes:

| What we saw | Cause | Now |
|---|---|---|
| The attacker's role had no seats left, long after it had gone | Sessions whose clients had hung up waited for their turns | They are closed |
| Others waited 1.2 s when 2,000 sessions hung up | Each was let out of the line to be closed, and scanned its request first | An ended session does no work |
| Others' p99 tripled, with the node a ninth busy | 2,000 requests of 60 KB were *read* at once, before anyone joined the line | Only the first 4 KB are read out of turn |

**One fair queue** (`host/src/fair/queue.rs`) serves admission and the bucket's backpressure, and is keyed by tenant. We did not get down to one *gate*.
Processors and the bucket fall behind separately, and a write must not take a turn of one while it waits for the other. `write_rate` stays too:
it is a limit that the administrator sets for a database, and holds on an idle node.

| Question | Chosen | Rejected, and why (reasoned, not measured) |
|---|---|---|
| Does each of the platform's databases take turns at admission? | No, they keep their order of arrival | A database with a twentieth of the load would hold the whole backlog of every burst, and wait twenty times as long |
| Does an owner make a tenant in debt wait? | No, its statements move to the tenants' threads, as before | The platform's busiest database would be held to a fifth of a thread |
| Are brief transactions charged? | No | A merchant could not use an idle node. The price is in [docs/limits.md](../docs/limits.md#sharing-a-node) |

Under overload a queue now refuses its newest waiter and not its oldest, since that one belongs to the tenant with most waiting. So refusals come sooner. Measured on a busy
machine, twice each, with `bench --nodes 2 --merchants 2000 --node-flags "--threads 1" --connections 6000 --rate 40000 --retries 0 --patience 1s --duration 5s --warm-up 2s`:
after 270 and 356 ms at p50 before, and 5 and 6 ms now. Commits did not fall (12,331 and 8,333 a second before, 13,985 and 11,663 now), though the builds differ in more than this.

## Memory

One function says what a version costs: the dirty pages that a later version does not share. It skips shared branches, so it takes time in proportion to its answer.

- **Readers** are sorted by age, and each pays for what the next newer one lacks. That replaced a pool of its own, which was charged only at snapshots and only for the largest reader.
  Charging each for all that has been written since it began would need no comparing, but would evict every report on a busy database.
- **A write** pays for the pages that it replaced until it settles, if they are over 128 KiB or it waits behind an upload.
- **Schemas** that pooled connections keep are bounded. The last one used is always kept, or a large honest schema would be loaded for every statement.
- **Seats** follow `--memory`, and a merchant's buffers are counted from 16 KiB.
- **A refusal first takes memory back** from an idle transaction whose tenant holds over twice as much. A periodic sweep cannot do that: the neighbour's statement fails
  within milliseconds, and the pressure is gone before anyone looks.

We set out to have one pool, and kept two. Requests that wait would fill a single pool, and leave none of them room to run.

The ledger is compared with resident memory, which costs a transaction nothing. It counts what the allocator has yet to give back too, so an omission shows from about 150 MiB.

## Logins

A login used to lose its place after a second if 1,024 others were waiting. No grace is right for a client that hashes 3,000 passwords on one thread. But a login that
finds an empty seat takes nobody's place, so it may wait there, and its deadline starts again while its address makes progress.

## Results

```sh
bucketbound chaos --hostile 3 --hostile-connections 30 --nodes 3 --node-threads 2 --merchants 200 --rate 300 --duration 8s --seed 2
BUCKETBOUND_NODE_BINARY=path/to/old bucketbound chaos --hostile 1 --hostile-connections 1 --attacks NAME ...    # the same flags
```

Measured once each, with `--memory 512MiB`, on a machine with two or three times more work than cores. "Before" is `5f7d509`. Memory is peak resident MiB, and the bar is 1,024.

| Scene | Before | After |
|---|---|---|
| `platform`: 3,000 logins at once, a migration, a report with a `DISTINCT` of 32 MB | Logins were closed | Nothing refused |
| `half-closed` | p99 160 times the calm one, and a takeover of 15 s | 0.99 times, and 1.4 s |
| `crowd` | 5.3 times; 1,233 MiB | **4.9** and 1.03 times in two runs; 391 MiB |
| `reports` | 1.02 times. [Rehearsals](../ARCHITECTURE.md#one-database) had mended it | 1.01 times |
| `readers` | 1.29 times | 1.37 times |
| `listing` | A neighbour timed out | It is answered |
| `idler` | A neighbour's sort failed | It succeeds |
| `versions` | 2,307 MiB | 338 MiB |
| `schemas` | 621 MiB, of which 579 were not in the ledger | 253 MiB |
| `backlog` | 2,233 MiB | 427 MiB |

`crowd` ends with 2,000 connections closing at once, which takes the node 0.15 s of processor time and is charged to nobody. **We could not reproduce the review's twentyfold fall
with `readers`,** so the one place that such roles now get in a lock's queue is not shown to be its cure. With six times the connections (`--crowd 48000 --memory 2GiB --merchants 50 --rate 1000`), the p99 was 7.9 times the
calm one before, and 8.9, 11.8 and 5.2 times after. A probe showed pauses of 0.3 s as they connected and left, and the victim's writes waiting for their decisions.

On a quiet machine of 32 cores, `b40ac0a` passed the whole of `chaos --hostile 4 --nodes 3 --node-threads 2 --merchants 200 --rate 600 --duration 7s --seed 2`, in one run. The worst p99 was 1.29
times the calm one, beside `readers`, and all others were under 1.13. The takeover took 0.9 s. Resident memory peaked at 619 MiB, and at most 313 MiB were not in the ledger, of 384 allowed.

## What it costs

`bench --nodes 8 --rate 60000 --duration 8s --warm-up 2s --patience 2s` on that machine, in turn, built without LTO:

| | Processor time for each transaction | Worst p99 |
|---|---|---|
| `c7b7522`, just before | 260, 226, 230 µs | 174, 173, 175 ms |
| `b40ac0a` | 250, 237, 234 µs | 175, 172, 172 ms |

The medians differ by 3%, which is within the spread of the runs. `node` lost 178 lines and two time constants, but only because admission moved to `host`. In all, the product's crates
grew by about 300 lines, so this did not make the code smaller as we had hoped.
