# Other threads take over from one whose processor is withheld

Kind: decision. Area: speed. Status: current.

## The problem

Hosts withhold [one processor at a time](steady-owners-on-sixteen-machines.md). But a node had three places where one thread stood for all:

- **The thread that waits at the sockets and timers** holds tokio's driver while it sleeps. If it is woken on a withheld processor, nobody can take that from it.
- **A thread that has been called, or is in a task, counted as running.** So no other was called, and its kind of work was left to it for 5 ms more.
- **Only the lookout noticed,** every 10 ms. It could call a thread, which then found the driver taken, and slept again.

## Method

A small program stopped single threads of three real nodes by `ptrace`, each thread by itself and whether it ran or slept, for 10 to 100 ms at a time and 25 on average.
So each thread had a processor of its own, and lost 15% or 40% of it. The scheduler's own watching threads were stopped too.

    bucketbound bench --nodes 3 --node-flags=--threads=4 --merchants 1000 --connections 3000 --rate ...

The options were switches in one dev build, and those of one row ran at the same time. **The machine's load was 55 to 100 on 32 cores,** so it added stalls of its own, and only the figures of one row compare. Every answer was right.

## What we built

A node whose threads stall goes *on guard*: each stall buys 200 times its length, up to 10 s, provided that it runs 1,000 tasks a second. It then works in rounds of at least 0.4 ms.
The next thread to look at the sockets sleeps outside tokio, so that any other can take its place. Two guards wake every 2 ms each. They stop counting on a thread that is 1 ms late, free its kind of work, and call another.
On a node that does not stall, the guards sleep and the driver waits in tokio as before.

Payments' p50, p90 and p99 in ms:

| Lost | tx/s | Bucket (ms) | Never on guard | On guard | Nodes' µs for a transaction |
|---|---|---|---|---|---|
| Nothing | 2,000 | 20-80 | 185, 217, 249 | 175, 207, 240 | 614, 731 |
| 15% | 2,000 | 20-80 | 186, 250, 333 | 173, 208, **259** | 660, 784 |
| 15% | 6,000 | 20-80 | 225, 339, 518 | 204, 279, **347** | 353, 384 |
| 15%, with two threads a node | 1,500 | 20-80 | 203, 264, 379 | 181, 230, **306** | 715, 814 |
| 40% | 2,000 | 20-80 | 239, 383, 618 | 223, 334, **449** | 584, 582 |
| Nothing | 9,000 | 20-80 | 184, 276, 342 and 161, 227, 306 | 182, 262, 321 and 160, 224, 284 | 321, 325 and 382, 394 |

In the rows with nothing lost the guard was forced on. It costs a node about 7% of one core, and less as the node gets busy.

## Options

Payments' p90 and p99 at 1,500 tx/s, over a bucket of 30 ms, for 30 s:

| Lost | Never on guard | Rounds, and no guards | **Two guards, every 2 ms** | One, every 1 ms | Two, and rounds of 1 ms |
|---|---|---|---|---|---|
| 15% | 210, 282 | 181, 253 | 164, 217 | 164, 249 | 185, 274 |
| 15% | 232, 323 | 211, 280 | 205, 292 | 206, 278 | 213, 311 |
| 40% | 342, 575 | 297, 477 | 286, 437 | 308, **953** | 300, 470 |
| 40% | 320, 458 | 293, 447 | 262, 416 | 278, 420 | 251, 338 |

So over half of the gain is from waiting outside tokio, which costs little. The guards take most of the processor time.

Three runs on guard at 40% had a p99 of 953, 1,601 and 2,451 ms, and one of the older build had 949. We kept the logs of only the first. Its sequencer was silent for long enough to be deposed,
before the nodes had seen enough late answers to [be patient](holding-on-starved-machines.md). Fewer late answers may well make that patience come later.

**Interactive transactions gained nothing,** so a node that has many is never on guard. At 600 tx/s with nothing stopped, their payments' p99 went from 960 to 1,233 ms, and at 800 with 15% lost from 1,238 to 1,442.

Not built:

- **Waiting on tokio's epoll descriptor from outside** would delay no message, but tokio gives neither that descriptor nor its next timer.
- **Sockets and timers of our own,** which any thread could poll. The S3 client would still be tokio's, and every answer needs it.
- **Moving the stalled thread to another processor.** The kernel needs the withheld one for that, if the thread is on it.

## What is left

- **A thread that stalls while it computes keeps what it has:** its task, which may be a link, a lane or the log's writer, any mutex that it holds, and tokio's driver if it is in there. The S3 client's connections run inside that driver.
  So the gain shrinks as a node gets busy. We read the code for locks, and did not measure their share. The scheduler's own is held for a few queue operations. `parking_lot` can also hand a contended mutex to a sleeping thread, whose processor may be withheld.
- It has not run on hosts that really withhold processors. There a thread that is woken can be put on another, which `ptrace` does not allow.
