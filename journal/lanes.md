# Lanes: keeping little while a transaction waits

Kind: decision. Area: speed. Status: current.

The shared lanes of step 1 have since given way to [a scheduler, and a lane for each database](a-scheduler-of-our-own.md). Plain requests now go [in batches, and lend their sockets](batches-and-lent-sockets.md).

## The problem

At saturation a transaction cost the nodes 173 µs. A C server with SQLite and one batched hop suggests a floor of 35, and the goal was 75.
[Local tuning](cpu-per-transaction.md) had found a flat profile. It is flat because it is made of cache misses: `Tally::bytes`, which is one load, had
0.2% of it. A transaction kept its statements, gaps, checkpoint, two nests of futures, timers and answers for 50 ms, and fetched them all back.

**The goal was missed.** These steps save a sixth to a quarter at saturation, and little on a lightly loaded node.

## What was built

| Step | Commit | |
|---|---|---|
| 1. Lanes at the owner | `c6e88b70` | A lane polls the ordinary code once, and makes a task only of what must wait. Answers are encoded at once, and wait in one group for each gate |
| 2. Plain requests | `14c85e32` | A session at rest keeps the client's bytes and a script of the replies. Queries, pipelines, prepared statements, BEGIN and COMMIT, merchants' roles, TLS and payments all go this way |
| 3. Shapes | `809ff7e4` | The scanner matches a statement against a trie of those that it has met |

## Measurements

They are rough. The machine, a 32-core EPYC with no hardware counters, was compiling under a load of 40 to 100, and builds without any of this cost from 140 to 197 µs in runs that were
minutes apart. So the builds ran **at the same time on the same six cores**, each with its own bucket and generator. They were optimised, without LTO or a recorded
profile. "Before" is `b83165c9`. Steps 2 and 3 were built on later commits, with others' changes to `sql`. Every answer was right in every run.

```sh
bucketbound bench --nodes 3 --node-flags=--threads=1 --merchants 2000 --connections 3000 --duration 8s --warm-up 3s --start-at T
```

| Nodes' µs for a transaction | Before | Step 1 | Steps 1-2 | Steps 1-3 |
|---|---:|---:|---:|---:|
| That closed loop, three times | 212, 246, 216 | 180, 258, 250 | 157, 199, 184 | |
| Step 3 by itself | | | 221 | 227 |
| With `--style pipeline --begin` | 261 | | | 184 |
| 10,000 tx/s on two threads a node, twice | 175, 185 | | 170, 173 | |
| One database on two nodes: mixed; only writes | 216; 180 | | 186; 163 | |
| `--interactive` | 549 | | | 567 |
| A surge to 16 times the rate | 205 | | | 186 |

- **Step 1 by itself is within the noise.**
- **Step 2 has the gain,** 15 to 26% with step 1. The generator, which did not change, was also 7 to 25% cheaper in those runs, so some of that is
  the larger batches of a cluster that is ahead. A quiet machine must say how much.
- **Step 3 is within the noise** in the total. In those two runs' profiles, scanning fell from 11.5 to 7.4 µs.
- Under the surge, both builds refused about as many transactions, and their books were right.

## What is left

By call graph, in the run of steps 1-2 that cost 173 µs:

| | µs |
|---|---:|
| The engine: plans, SQLite, pages | 57 |
| The kernel, of which 17 for the client's socket | 26 |
| Log, bucket client, snapshots, appending, freeing old versions | 21 |
| Session, with scanning and sending | 27 |
| The protocol of payments, which are a tenth of the transactions | 14 |
| Decoding calls, peers' links, the scheduler | 16 |
| Lanes, locks and groups | 11 |

Next, by size: payments still have a task and timers for each of their five calls. A statement travels as some 30 fields, which costs 5 µs to encode and decode.
Interactive steps take neither short way. Nothing keeps a hot database's writes in one lane.

## Options that were not built

| Option | Why not |
|---|---|
| Lend an idle session's socket to a lane | It saves two polls of a task, an estimated 3 to 5 µs. Every connection would need a lock, and a second way to time out, cancel and drain |
| Forward the client's bytes, and scan them at the owner | Rights and limits are checked for each statement where the session is, so both would scan |
| Let the short way report errors itself | Where an error falls in a pipeline, and what is in doubt after it, would exist twice |
| On an error, send the transaction again the usual way | A declined payment would take four round trips of the bucket, and 1.5% of writes fail. After an unknown outcome it would be paid twice |
| A queue for each lane | A thread that the system has paused would hold up its queue. With one queue, a lane begins only when there is work for it |

## Wrong guesses

We expected the session, gateway and dispatch to fall from 88 µs to under 30, and they fell to 72 in the run above. We had counted only misses of data.
On a lightly loaded node the code is cold too: scanning 300 bytes took 7 µs.

Shapes first made seeds replay inexactly. The memory of a new shape was counted as its statement's, which then seemed too large to be plain, so a run depended on
what its thread had run before. A shape now costs its statement the same steps as scanning, and none of its own memory.
That was not enough: its shared template made a prepared statement lighter, and so the page cache larger. Such statements now have a weight by formula.

The pacing after a mass restart applied to every node's first minute, and so to most benchmarks. It now applies only after such a restart.

## How it is kept right

An answer leaves its group only with the `Proof` of its own ticket. The simulator's seed chooses one to four lanes, and a delay before each begins.
`mistakes/lanes.toml` has four deliberate mistakes. The sessions' model, with a fault at every call, runs through plain requests, and
`plain_requests_are_answered_as_in_postgres` compares them with PostgreSQL. One bug got past all that: [an answer that matched no group](bug-answer-matched-no-group.md).
