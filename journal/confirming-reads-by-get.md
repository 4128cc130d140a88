# A read is confirmed by finding no fence

Kind: decision. Area: committing. Status: current.

**The problem.** A read waited for the next batch and for two PUTs, only to learn that its node was still the owner. With latencies like S3's, its median was 113 ms, where a GET takes 27.

## What was built

Whoever seals a log stores its *fence* before the final point. An owner confirms the reads that wait with one *check*, which is a GET of each copy. They also wait for the log, and take whichever answers first. `models/fence.py` has the rules.

| Question | Options | Chosen, and why |
|---|---|---|
| How many copies | Two, and wait for both. Or three, and wait for any two | Three. Either survives one lost object. A lone read waits for the middle of three GETs and not the slower of two: 33 ms against 39 |
| Where they lie | Under hashes of their own, or under the log's | The log's. Neither a takeover nor a read then depends on one more server |
| When the sealer stores them | Beside the seals, or after | After, beside the last segment. That costs a round trip only if the tail is empty, and the format must be asked for after the seal anyway |
| What an owner does on finding one | End its log, or leave the reads to it | Leave them. The seal then ends it, and a bucket that answers a GET wrongly fences nobody |
| A bucket that remembers misses | Refuse it at the start, or test it before the first check | Test it. A cluster that runs on one today goes on, with its reads as they were. The test cannot find a cache that only its own node's PUTs clear |
| When to send a check | For every read, or only where it helps | When the log has nothing to write, or when GETs take under three quarters of a PUT's time. See the figures |
| Whether their latency counts | | It does not. A hundred quick GETs a second would pull down the time after which a PUT is sent again |

**The upgrade.** It is not enough to wait for format 14. A sealer of the new build may not have heard of it yet, and one of the old build may have slept through the upgrade.
So an owner's checks count only once it has stored a batch that it sent in format 14. Any seal is later than that. A new sealer that believes in format 13 asks the bucket again after sealing, and an old one exits when it reads that batch.
That leaves an old sealer that reads nothing, because it has found the log damaged. The only write that can follow is a drop, so a drop stores the fence itself. Before `upgrade --finish` nothing is stored or asked for, so a rollback meets nothing new.

## Figures

Single runs of `sim forecast`, in which work takes no time. Reads' p50 and p99 are in ms.

| Run | Bucket | Reads before | After | Requests before | After |
|---|---|---|---|---|---|
| `--owners 1 --rate 20 --seconds 60` | 20-80 ms | 76, 130 | 59, 113 | $528 a month | $372 |
| | `s3` | 100, 164 | 31, 83 | $522 | $425 |
| `--owners 1 --rate 200 --seconds 60` | 20-80 ms | 91, 140 | 88, 141 | $856 | $852 |
| | `s3` | 113, 178 | **38, 74** | $883 | $1,005 |
| `--rate 3000 --seconds 8` | 20-80 ms | 62, 97 | 62, 96 | $8.14 an hour | $8.36 |
| | `s3` | 84, 123 | 43, 110 | $8.34 | $8.88 |
| `--nodes 200 --rate 60000 --merchants 10000 --seconds 2 --hop-micros 1000` | 20-80 ms | 57, 85 | 57, 85 | $67.45 | $67.17, with a gap of 0.8 |

The gap between checks, as a share of a GET's time, at `--owners 1 --rate 200 --latency s3`. The rows with three copies ran for 100 s, which takes in snapshots and adds about $25:

| Copies | Gap | Reads | GETs a second | A month |
|---|---|---|---|---|
| No checks | | 113, 177 | 0 | $904 |
| 2 | 0.55 | 45, 87 | 100 | $978, in 60 s |
| 3 | 0.55 | 36, 71 | 151 | $1,047 |
| 3 | **0.65** | 38, 74 | 131 | $1,005, in 60 s |
| 3 | 0.8 | 42, 81 | 110 | $1,016 |
| 3 | 1.0 | 46, 88 | 88 | $987 |
| 3 | 1.25 | 50, 96 | 72 | $962 |

We took 0.65 to leave room for real processes. With 0.8, a dev build on a machine with twice as much work as cores gave 52 and 101 ms.
The commit "Confirm reads by two GETs of a fence" has two copies, and the next one replaces it.

**At 20-80 ms a busy log gets no checks.** With them, reads at 200 tx/s went from 89 and 141 ms to 69 and 109, and the bill from $878 to $948. The goal of $900 came first.

**Checks do not slow payments.** [Beside 0.2.0](batches-merges-and-gets-beside-the-release.md), payments' p99 at 200 tx/s on `s3` had risen from about 320 to 350 ms, and we blamed them. So one build ran with checks and without:

| Payments' p50 and p99 | With | Without |
|---|---|---|
| `sim forecast --owners 3 --seconds 90`, three seeds | 213 to 216; 291 to 305 | 215 to 218; 294 to 298 |
| The same with one owner | 202 to 205; 277 to 288 | 204; 276 to 301 |
| `bench --nodes 3 --duration 120s`, a dev build, both at once on a busy machine | 237; 346 | 236; 338 |

Writes' p99 in that run was 212 ms either way. We had guessed that fewer reads in the log meant fewer positions to carry a slow batch. But the log stores as many objects as before, and a position sent only to carry one that was late gained nothing.
The rise is therefore from another change, and is not traced. It showed with 40,000 merchants just after their load, and not with 1,000 after a minute, so look first at `wait_seconds` for pages while the load's snapshots are written.

## What went wrong

- We expected three copies to be far quicker for the same money. Under load they gain about 1 ms, since later checks already cut the tail of two. They pay only for lone reads.
- Tests used reads to make a log advance. Three failed, and another silently lost the milestone that it meant to damage. They, and the stories about confirming by the log, now run on a bucket that fails the test.
- The first test of a drop passed with its rule taken out. Its deposed owner had been idle for too long to answer any read.
- The batch that lets checks begin was at first one of its own, beside that of the read which had asked. It is now the same.
- At first the reads that a check took did not count as the log's load. Its batches then grew further apart, and at 3,000 tx/s on `s3` payments' p99 rose from 222 to 230 ms. It is now 225.

## What it meets

Only `Prover::ticket`, and a write that has changed nothing, use checks. Each gives an answer about the present.

| Feature | |
|---|---|
| Rights, savepoints, cursors, locks, stored code, partitions | Their reads take the same tickets. A holder of row locks hurries the next check, as it does the next batch. Whether a database exists, and whether roles are current, is still confirmed by the log |
| The past, the feed, copies, backups, sequences' reservations, handovers | They fix a moment or need a clock stored, so they keep the log |
| Expiry, erasure, collection | They keep the log, and none lists a fence's folder. A fence has no rows, and stays for ever, as seals do |
| Backups, `verify` | A backup holds no fence, and one in a target shows that nodes have served there. `verify` checks its checksum. It does not miss a lost copy, as it does not miss one seal |
| Memory | A few words for each check in flight. One is given up after two round trips |
| Failover | A node that cannot write, but can read, now answers reads until it is replaced. If GETs fail, the first read waits two round trips, and the log confirms the rest |

Every storm takes this path whenever a log is idle, and may stall or fail a fence's requests. `storm_with_quick_gets` takes it under load too.
