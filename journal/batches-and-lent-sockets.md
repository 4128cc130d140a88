# Plain requests go in batches, and their replies to lent sockets

Kind: decision. Area: speed. Status: current.

## The problem

A plain request woke its session twice. It had a frame, a channel and a task of its own on the way to its owner, a cancel and a packed answer while it waited, and a frame on the way back.
[Making the messages smaller](forwarding-a-whole-transaction.md) had gained nothing, so this removes those instead. A prototype without roles, admission, cancels or statistics had gained 1.13 times from batches, and about 1.10 more from lending sockets.

**With all of those it gains 1.06 at saturation, and nothing at half of that load.** The goal was 1.1 from batches alone, and it is missed.

## What was built

- The session sends a *form*: its replies, with a blank for each answer. It lends its socket for that one request.
- The request is appended to an open batch for its owner and kind. The owner polls the ordinary code once for each entry, in one task. Only an entry that has to wait becomes a task, and a busy shard's writes still go to its lane.
- The owner fills the form in while the answers are warm. The bytes wait side by side in one buffer, and go back in bundles.
- One task writes a bundle to its sockets, and marks those sessions idle. A session learns that its request has committed when its client next speaks.
- Anything else comes back as an ordinary response, and wakes the session: an error, a notice, a drawn value, a database's own type, or more than 4 KB.

Payments, a row limit in Execute, `pg_stat_statements.track` and a peer in format 13 keep the ordinary call.

## Where it differs from the prototype

| The prototype | Here | Why |
|---|---|---|
| Sends whatever is unusual back, to be done again | It goes on at the owner | Beyond memory most transactions miss a page, and each would run once more and cross the link twice more |
| Sends the client's bytes, and would number roles and statements on each link | Sends the statements with their rights | The session must scan anyway. With nothing kept on a link, a revoke has nothing to void, and no owner can mistake a database |
| Also reads from lent sockets | The session reads | Reading needs its rights, settings and prepared statements, which borrow from the session's task |
| Starts its second reading at any time | Only once the loan has ended | Replies that come as bytes cannot fill the usual reading's gaps |

## Measurements

Both sides had the `quick` profile, on a 32-core EPYC. "Before" is c7027794. Four clusters ran at the same time, on eight cores each, and swapped cores after each run. Every answer was right.

```sh
taskset -c 0-7 bucketbound bench --nodes 2 --node-flags=--threads=2 --merchants 3000 --connections 6000 --seed S --warm-up 3s --duration 10s --limit 10s --start-at T
```

| Nodes' µs for a transaction, in six pairs | Before | After | Gain, as a geometric mean |
|---|---|---|---:|
| Text | 215, 205, 157, 156, 165, 204 | 189, 183, 148, 157, 161, 196 | 1.06 |
| `--style pipeline --begin` | 253, 187, 258, 138, 253, 229 | 212, 185, 232, 131, 256, 205 | 1.08 |
| Only reads, on 5,000 connections | 104, 71, 80, 63, 100, 98 | 96, 67, 68, 61, 90, 90 | 1.09 |
| Text on 3,600 connections | 172, 172, 135, 156, 143, 182 | 174, 171, 136, 141, 151, 165 | 1.02 |
| One database, 45% writes | 166, 142, 127, 107, 153, 151 | 165, 114, 122, 108, 156, 147 | 1.04 |
| Text at 15,000 tx/s | 203, 182, 192, 161, 202, 193 | 201, 182, 192, 164, 202, 193 | 1.00 |
| There, payments' p99 in ms | 184, 172, 174, 165, 182, 177 | 183, 170, 174, 170, 179, 176 | |

The host withheld processors in four of the six runs. Batches and lending were not timed apart.

An earlier version, beside 68c038c9, had 24 entries in a batch. Its pairs gave 0.95, 0.96, 1.03, 1.19, 1.18 and 1.16 for text, and 1.47 and 1.10 for pipelines. At 15,000 tx/s it added 3 to 6 ms to payments' p99,
presumably because their steps waited behind a batch. With 12 entries that has gone.

`a_busy_database_does_not_wait_for_the_slowest_put` failed twice on the way, with payments' p99 at 156 ms against its 155. It runs one seed of `sim forecast --rate 5000 --seconds 5`.
Seeds 1 to 12 gave 148 to 159 ms with batches and 149 to 161 without, and means of 153.1 and 153.3. So a quarter of the seeds miss that limit either way, and any change of timing draws anew.

## Why so little

On 6,000 connections these nodes are overloaded: they refuse one try in seven to one in three, and each refusal costs a second reading. Replies are no longer tasks, so the nodes are less often behind, and refuse fewer.
**Much of the gain on the mix comes from that,** since there is little on 3,600 connections, where few are refused. The prototype had no admission, so part of its 1.13 may have had the same cause. We have not checked.

These are shares of the samples by call graph, in one pair on a crowded machine, with 2,000 connections:

| % | 68c038c9 | The earlier version |
|---|---:|---:|
| The engine, whose work is the same | 30.0 | 33.3 |
| The scheduler, and tasks that have no row here | 10.4 | 4.9 |
| The session's task, without reading its request | 9.4 | 6.4 |
| Reading the request, and launching it | 5.5 | 5.1 |
| Links and the owner's dispatch, with decoding | 6.0 | 11.4 |
| Parking, releasing and delivering | 1.9 | 3.6 |
| The system calls on sockets | 8.1 | 8.5 |

So a quarter of the time is still spent around the engine, in no piece of more than a few percent. Next, by size: the rest of the session's one turn, a statement's 30 fields at both ends and in the peers' TLS, and a payment's second wake.

## Wrong guesses

- That halving a session's wakes would halve its cost. The wake that reads a request touches nearly all that both did.
- That the owner's task, cancel and map entries were a large part. An entry still runs through the same layers, and they were warm already.

## How it meets the rest

| With | |
|---|---|
| Rights and row security | The session checks each statement as before, and its rights travel with it |
| Savepoints, cursors, the past | They are not plain |
| Row locks, write rates, backpressure, stored code, partitions, the feed | An entry runs the ordinary code. Answers with effects do not fill a form |
| Copies, backups, expiry, erasure | Nothing new is stored |
| Memory | A request is at most 8 KB, and a form's answers 4 KB. A batch counts as its transactions in the backlog and in admission's queue. Merchants' entries take their turns one by one |
| Cancels, timeouts, draining | The session's alarm still wakes it. The owner remembers a cancel for a call that is not open |
| Failover | Each entry is a call on its link, so a lost link makes a write unknown. A batch whose connection has ended runs no write |
| A rolling upgrade | Batches go to peers from format 14 |
| `pg_stat_database` | The owner counts a filled form before it is proven, while the name is warm. So one that is then rewound counts twice |

`sim/mistakes/batches.toml` has eight deliberate mistakes. The storms send most of their whole transactions this way, and `a_plain_request_gives_the_same_bytes_and_stores_the_same_rows` compares filled forms with the usual replies.
