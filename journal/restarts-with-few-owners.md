# Restarts with few owners, and two ways of waiting that lost

Kind: decision. Area: failover. Status: current.

## Where the seconds go

There are now few owners, smaller logs and smaller pages, so we counted again. These are three runs of [the half size](fewer-bytes-before-a-takeover.md#on-real-processes), with a `quick` build of e9725892 with the idle prefetch, on a quiet machine of 32 cores. Every answer was right.

| | `twice` | `slow` |
|---|---|---|
| Every node accepted connections (s) | 11.3, 10.6, 10.9 | 4.3, 7.0, 8.0 |
| All databases had answered (s) | 20.4, 18.6, 20.0 | 16.7, 20.3, 19.5 |
| The clients' longest queue (s) | About 19 to 20 | About 16 to 18 |
| Longest outage (s) | 28.6, 27.8, **33.5** | 23.6, 29.1, 29.3 |
| Given up | **48,** 0, **7** | 0, **11,** 0 |
| Segments and manifests fetched (MB) | About 350 and 165 | About 225 and 178 |

In the last release `slow` took 46 to 52 s, and gave up thousands. A try that fails at a time *r* after the kill is answered at *r* plus the queue.
The second kill fails a whole pool at about 8 s, which explains 28 s. Each run also had 80 to 300 retries beyond those of the kills. We take them for requests that were sent as soon as a node accepted connections, and spent their 4 s on waiting for other nodes to start and to recover their logs. In the simulator that is what they are.

## Options

| Option | Result |
|---|---|
| A request waits for its takeover, in place of being refused at 4 s | Not kept. The load's clients give a try up after 5 s, and queue again all the same. In two seeds of `sim restart`, `slow` went from 19.5 to 19.6 s and from 27.6 to 26.4, and refusals from 68 to 60 and from 139 to 118. It would also break the promise of a refusal within 5 s |
| A new connection waits until the dead nodes' logs are recovered, for 10 s at most | Not kept: see below. A connection that is being made keeps its place in its client's queue. It is 6a3d757a, and "Do not hold connections back after a restart of every node" takes it out |
| **Neither** | Chosen |

Waiting connections ran three times in the same way. That build also had the narrow reads below, and six other commits. The two builds did not alternate.

| | `twice` | `slow` |
|---|---|---|
| The clients' longest queue (s) | About 21, 19, 21 | About 17 to 18 |
| Longest outage (s) | **39.1,** 26.9, **32.7** | 25.5, 21.6, 19.2 |
| Given up | **122,** 0, **44** | 0, **6,** 0 |

It helped `slow`, which was within 30 s already. But the first requests no longer began their takeovers during recovery, and we take that to be why the queue in `twice` grew by a second or two. The pool that the second kill had failed then reached its 30 s.
We had foreseen that cost, and guessed that it would be the smaller.

## Snapshots came back in frames

When rationing ended, the snapshots that had been put off began, and each fetched whole frames for its patched pages, 64 at a time. Transactions then waited 2 to 3 s for the slow server.
Such reads now stay narrow for a minute. From 27 to 63 s after the kill, seven seeds had 15 steps of 3 s with a try of over 2 s before, and seven had 4 with this alone. The longest outage did not change.

## In the simulator

Any change deals a seed other prefixes, and which of them are slow decides the run. So these are too few to rank the builds. Each is `sim restart --rounds twice,slow --round-limit 75`. `twice` took 15.6 to 19.4 s in all of them.

| Build | Longest outage in `slow` (s), and transactions given up |
|---|---|
| Before | 10.8, 19.5, 11.8, 18.1, 13.6, 27.6, 10.0, and 22.3 with **11** |
| Narrow reads for snapshots | 13.7, 13.4, 16.9, 20.8, 19.6, 22.4, 19.5, and 27.4 with **23** |
| That, and waiting connections | 14.7, 11.2, and **31.8 with 33** |

Seeds whose first round had not caught up in 75 s have no second. Three nodes are too few in two ways:

- **Two of the three logs can lie on the slow server,** as in the first two runs that gave up. They upload 290 of its 400 kB/s. Hedges are about a sixth of that, and checks of the fence add a tenth. The queue then never drains.
- **A log's largest segment seldom has a spare,** since its upload is late on so narrow a link. On the slow server it holds up a third of the databases.

## What is left

[A later entry](opening-databases-before-logins.md) opens the databases while connections wait, and has what is left. A log on a full server still hedges, and checks its fence.
