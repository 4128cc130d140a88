# Faults on real processes

Kind: decision. Area: testing. Status: current.

The simulator explores far more interleavings. `bucketbound chaos` is for what it cannot contain: threads, sockets,
signals, the S3 client and real time.

## Decisions

**Proxies, not firewall rules.** Cutting nodes apart with `iptables` or network namespaces needs privileges that CI and a
new user lack. So each node listens on its own loopback address and dials from it, and advertises a proxy that knows who is
calling. A cut holds bytes and delivers them on healing, as TCP would, so stale requests arrive late rather than never. A dead
node's proxy closes its port, because peers take "refused" to mean "gone". The proxy cannot hide a TCP handshake, so during a
cut a connection opens and then hears nothing.

**Clocks through the node's own seam.** Nodes take time from a `Machine`, so a hidden flag swaps in one that a file controls.
"Standing still through a pause" drops any gap of over half a second between readings. Setting the rate to zero around the
pause would also have stopped the node's timers at the moment that matters, just after it wakes.

**An ambush for sleepers.** Closed-loop clients send their next request as soon as a node is paused. When it wakes, an old answer to
such a request is *legal*, since the request began before any successor's commit. So before each pause we open two connections
per database, and use them only when 95% of the pause has passed.

**Episodes.** Faults come one to three at a time, with calm in between, so that a lone fault can be timed against the
databases that its victim owned. Times are as clients of the *other* nodes see them: a node that is cut from its peers still serves its own
clients, which would hide the outage. The bars are 5 s for a killed owner's databases, 20 s for a paused or cut-off one's,
2 s for all others, and 5 s for any answer to a transaction sent whole. The last is our reading of "refused promptly", fixed before
the first run. Tests hold only the promises, because a busy machine can miss any bar.

**What promise 5 excuses.** The 30 s count afresh after the whole bucket or every node has been down, and from the start of each
further fault in an episode, since its victim may be the successor. The saved history lists these moments.

**Collection runs as early as it can,** unless `--collect-lazily` is given, so that sleepers wake after their keys are gone.

## Runs so far

All measured on one 32-core machine that was shared and often overloaded, several clusters at a time, with 60 to 200 clients
and 3 to 5 nodes each. `bugs-found.md` has the failures.

| Commit | Seeds | Minutes | Result |
|---|---|---|---|
| 2648109 | 1, 11-14, 21 | 13 | Seed 12 broke promise 2. Seeds 11, 12 and 21 missed bars |
| With the fixes for those | 11, 12, 15, 21 | 10 | Promises and bars kept |
| The same, rebased | 31-34 | 23 | No verdict: the machine ran out of ports, `status` failed, and `chaos` gave up. It now goes on, without timing that episode |
| e2e7da7 | 31-34 | 28 | Promises kept, and bars in the episodes that could be timed |
| c0243a7 | 41-44 | 32 | Seed 44 broke promise 5 |
| With its fix, which became 0265c1c | 44, 51-53 | 29 | Promises and bars kept. Seed 53 ran on versitygw |
| 18dc56d | 101-110 | 63 | Promises kept. Seed 102 missed the bar for stalls, with 2.1 s |
| 18b4383 | 101-110 | 63 | Promises kept. Seeds 108 and 109 missed the bar for stalls, with 14.8 and 2.1 s |
| 34d919e | 101-110 | 63 | Promises and bars kept. These three rows are ten clusters at once, each with `--duration 370s --threads 2` |

The worst times for lone faults from the first fixes to 0265c1c, at 20-80 ms: a killed owner's databases were back in 1.6 s, and a paused or
cut-off owner's in 17.4 s. Other databases stalled for just under 2 s once, and otherwise 1.5 s at most. The slowest answer took 3.4 s.

## What it catches, and what it misses

We built a release binary in which an environment variable switched on the simulator's deliberate mistakes, and ran `chaos --seed 1
--clients 60` with nine of them: first with two frozen pauses or three kills, and then, for those that survived, 100 s of overlapping faults.

| Mistake | Caught as |
|---|---|
| `unconfirmed-read` | Stale reads |
| `claim-without-seal`, `taken-is-ours` | Lost writes and stale reads |
| `listed-is-commit` | Lost writes, torn payments and failed assertions |
| `vote-before-durable` | Lost writes and a torn payment, only in the second run |
| `ack-with-gap` | A node's own assertion, only in the second run |
| `error-does-not-wait`, `no-empty-prepare`, `read-last-settled` | **Not caught** |

Our guess is that the last three need a fault inside a window of milliseconds, which a dozen faults rarely hit. The simulator catches them.
So an hour of `chaos` says little about rare interleavings, and is no substitute for it.

## Seen, and not fixed

- While two nodes are cut only from each other, each refuses requests for the other's databases. No third node relayed them, until [detours](detours.md).
- A transaction sent whole but with a savepoint took the interactive path. On this workload's hot rows about 60% of those got 40001,
  against under 1% of the other whole ones. It is [now sent whole](needless-round-trips.md).
