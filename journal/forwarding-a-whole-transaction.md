# Sending less for each statement, and writing replies at the owner, gained nothing

Kind: decision. Area: speed. Status: replaced.

[Batches and lent sockets](batches-and-lent-sockets.md) have since taken up what this left out.

## The problem

A transaction costs the nodes 120 to 180 µs at saturation, and SQLite has about a tenth of that. A prototype gained 1.13 times by sending the client's bytes to the owner, running them there in batches, and sending the replies' bytes back.
It took only simple queries, and had no roles, admission, cancels, statistics or lost links. We wanted that gain with all of those, and agreed to stop if it came out under 1.1.

**It came out at 1.01, so [plain requests](lanes.md) stay as they are.** Commit 43190cb2 has the code, and f5bab320 takes it out.

## What was built

- A statement with the same effect and names as the one before it shares that one's rights, limits and settings. They are worked out, encoded and decoded once for both.
- The owner puts each answer in the client's messages, and the session copies those. An answer travels whole if its session has something to learn from it, such as a sequence value or a statement's types.
- The owner expands such a request to the ordinary task. So limits, locks, cancels and errors keep their one implementation.

It served queries, pipelines, prepared statements, BEGIN, merchants' roles and payments, in some 450 more lines.

We left out three things that the prototype had or planned.

| | Why |
|---|---|
| Sending whatever fails back to be done again, in place of the session's second reading | An unknown outcome must not be done again, and only the usual reading knows where in a pipeline to report it. A payment that fails has waited twice for the bucket already, and 1.5% of them do |
| Sending the raw bytes, with a number on each link for a role and its settings | The session must scan anyway, to check rights. The numbers would save the last third of the encoding, and a revoke or a new link would have to void them |
| Running a batch with no task, channel or lane for each transaction | Admission counts tasks, and a lane keeps a busy lock on one thread. Both would need another design. **This is probably where the prototype's gain is** |

## Measurements

Release builds with no recorded profile ran on a quiet 32-core EPYC. "Before" is 61cfcc2d. Four clusters ran at the same time, on eight cores each, and swapped cores after each run. Every answer was right.

```sh
taskset -c 0-7 bucketbound bench --nodes 2 --node-flags=--threads=2 --merchants 3000 --connections 6000 --warm-up 3s --duration 12s --limit 10s --start-at T
```

| Nodes' µs for a transaction, in six pairs | Before | After | Gain, as a geometric mean |
|---|---|---|---:|
| Text | 163, 174, 162, 177, 139, 130 | 160, 161, 163, 163, 143, 141 | 1.01 |
| `--style pipeline --begin` | 181, 208, 179, 194, 168, 146 | 181, 200, 168, 199, 165, 161 | 1.00 |
| Text, with the machine to itself, once | 122 | 123 | |

The pairs range from 0.91 to 1.09, so a gain of a few percent would not show in them. The host held the second pair up. The two changes were not timed apart.

## Why

It did remove the instructions that it was meant to. These are thousands for a transaction under callgrind, in dev builds, where encoding weighs far more than in a release. "Before" is 0.2.0 here. The runs were overloaded, so the counts include some retries.

| | Before | After |
|---|---:|---:|
| Readying the statements | 14.0 | 8.4 |
| Encoding calls | 16.0 | 8.4 |
| Decoding frames | 16.5 | 10.8 |
| Making the parts | 2.8 | 6.9 |
| Parking and responding, which now writes the messages | 7.0 | 12.0 |
| Unpacking the answers | 7.8 | 3.1 |
| Putting them in the replies | 10.6 | 4.7 |
| **All of these** | **74.7** | **54.3** |

But those instructions took little time. This is the share of the release builds' samples, by `perf` over six seconds. A function counts under its own name, with whatever was inlined into it.

| % | Before | After |
|---|---:|---:|
| Encoding and decoding, of everything | 3.3 | 1.3 |
| The new code | | 0.8 |
| The session's loop, its task and its alarm | 2.9 | 3.1 |
| Dispatch, the scheduler and reading the clock | 4.4 | 4.6 |
| Tokio | 3.5 | 3.7 |
| The gateway's client, routes and parking | 1.7 | 1.6 |
| The scanner | 0.7 | 0.8 |
| Totals for `pg_stat_database` | 0.9 | 1.0 |
| The C library and the allocator | 13.0 | 13.3 |
| The kernel | 13.5 | 13.9 |

All encoding was a thirtieth of the time, so no form of the messages could give 1.1. The rows from the session's loop to the totals add up to 14%, and are mostly paid for each transaction whatever it holds: a task, a wake-up, a look in a map.
The prototype had few of them. We infer that its gain came from there, and **have not profiled it to make sure.** The next try should put those back into the prototype one at a time, before anything is built.

## Wrong guesses

- **That fewer instructions mean less time.** Encoding runs in warm code on bytes that were just written. [As before](cpu-per-transaction.md), the time is in first touches.
- **That it would give about 1.05.** We counted on the work that was saved, but copying a statement and writing the replies only moved to the owner.

## What stays

`a_plain_request_gives_the_same_bytes_and_stores_the_same_rows` sends generated transactions both as plain requests and the usual way, as the administrator and as a merchant. It compares every byte of the replies, and the stored rows.
