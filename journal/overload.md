# Under overload, new work waits at the door and not in the scheduler

Kind: decision. Area: speed. Status: current.

## The problem

Just past its limit a cluster did not slow down, it fell over. Offered 26,000 tx/s, two small nodes
that could do about 30,000 committed 16,000, and refusals took 1.4 s. On 8 nodes, 120,000 tx/s held
in some runs and not in others. The refusals were all "lock not to be had": a coordinator's next
message waited behind thousands of new arrivals in tokio's shared queue while it held a lock.

All figures here are measured, on a shared machine unless it says otherwise, with

```sh
bucketbound bench --nodes 2 --merchants 5000 --node-flags "--threads 2" --connections 16000 \
  --rate 20000,26000,32000,52000 --retries 0 --patience 2s --duration 8s --warm-up 3s
```

or that command with slightly different rates and times. Each pair ran at once, one run each.

## What we tried

1. **Pace admission while our own timer runs late** (`dd12944` has it). It passed its unit tests and
   did next to nothing. tokio runs a woken timer from the thread's own queue, so it was under 6 ms late
   while requests waited for seconds in the shared one. What does make it late is *other* processes,
   where doing less does not help. On a quiet 32-core machine it made no difference that we could see.
2. **Pace admission by the shared queue's depth**, at the client's node and at the owner (`1264054`).
   It saw the overload, and refused within 100 ms. But it went on cutting while the first backlog
   drained, down to a third of capacity, and with a floor added it still committed 18,400 of 26,000,
   against 20,300 without it. Estimating a rate was the mistake.
3. **No rate at all.** While the shared queue is deep, new transactions wait in a queue of ours, and a
   task that keeps going to the back of the scheduler lets in 16 at a time. Chosen.

| Offered | Option 1: committed | 40001 after (p50) | Option 3: committed | 40001 after (p50) |
|---|---|---|---|---|
| 20,000 | 19,937 | | 19,980 | |
| 26,000 | 15,983 | 1,372 ms | 26,801 | 509 ms |
| 32,000 | 15,579 | 1,349 ms | 31,072 | 665 ms |
| 52,000 | 17,114 | 1,313 ms | 26,614 | 505 ms |

## Refusing is not free

We expected a refusal to be nearly free. It takes about 45 µs (a read, a scan, a write), against 130 µs
to serve. If every excess request reached a node at twice its limit, only half the limit would commit
(modelled), and with refusals after 200 ms we measured worse than that on a busy machine. So at first a refusal came after
500 ms, which slows a pool of connections down. But most of a large excess then waited in the client's
pool and never heard 40001, and everyone who was served had waited too.

We had taken it for a choice between two waits. It is really a budget. A queue that has not emptied for
500 ms now refuses after 20 ms, but only five for every four that it lets in, which keeps refusals to
about a quarter of the CPU (modelled). Anything beyond that waits as before. Side by side, with
`--rate 24000,50000 --patience 1s --duration 6s` in the command above, at 50,000:

| | Committed | Refused | After (p50, p99) | Never got a connection |
|---|---:|---:|---|---:|
| After 500 ms | 35,432 | 3,220 | 615, 700 ms | 84,366 |
| **After 20 ms, within a budget** | 36,243 | 80,526 | 46, 155 ms | 0 |

## The lock is unfair, too

A fair lock is handed to a task that is not running. We expected that to be the convoy, and made the
shard's lock one that a running task can take first, with those who hold other locks woken first. By
itself it gained nothing that we could measure (8 nodes, quiet machine, three runs each against
`first-version`: 130,100-131,900 tx/s committed under overload, against 126,300-136,400). We kept it
because the queue that it avoids grows with the scheduler's delay. Thin LTO, tried in an earlier pair
of runs, changed the CPU per transaction by less than the noise, and we dropped it.

## Refusing became all that a node did

The budget above covered only the early refusals. Whoever had waited 500 ms was refused regardless, and with enough connections that alone filled the
processor: the refused came straight back, their arrivals kept the scheduler behind, and nobody was let in. `scale overload --peak 9000` on a busy machine
fell to **101 tx/s** while refusing 22,000 a second. Our earlier runs were at twice the limit, on nodes that could refuse all their connections with time to spare.

A client now waits for up to 2 s before it is refused outside the budget, and the budget is one refusal for every two let in, since a refusal turned out to cost
a third of a commit. A peer's call still waits 500 ms at most. [The figures, and the price](what-the-safeguards-cost.md#overload-goodput-or-prompt-refusals).
