# A changed page is read once, merges survive a duplicate, and flat programs are not built

Kind: decision. Area: speed. Status: current.

## The problem

A transaction cost 144 to 148 µs at saturation, where the goal is 115, and one database took 34,000 to 39,000 tx/s of 40,000. A prototype had been 1.6 times as quick as 0.2.0, and its first three steps [gave us about 4%](batches-merges-and-gets-beside-the-release.md).
The plan's next step was to compile statements to flat programs. We took a profile first.

## Where the time goes

These are samples of time by call graph, of a `--profile quick` build of e9725892 with frame pointers. The machine, a Xeon, has no hardware counters, and was compiling under a load of 60 to 110. So the shares say more than the totals.

| | `bench --nodes 3 --node-flags=--threads=2` and |
|---|---|
| Text | `--merchants 6000 --connections 5000`: saturated, at 159 µs, with one try in nine refused |
| A driver | `--style pipeline --begin --merchants 4 --connections 300`, as a role with rights on those rows and a `write_rate`. It was far from saturated, and had no TLS |
| One database | `--merchants 1 --mix 55/45/0 --connections 4000`, on three threads: 147 µs |
| Interactive | `--interactive --rate 3000`: 942 µs, with 400 PUTs for a thousand transactions |

| % | The prototype's account of 0.2.0 | Text | In µs | A driver | One database | Interactive |
|---|---:|---:|---:|---:|---:|---:|
| Dispatch, parking, links, payments, scheduler | 23 | 20.6 | 33 | 25.9 | 17.1 | 18.3 |
| Kernel | 20 | 9.7 | 15 | 10.1 | 9.5 | 11.3 |
| Session and scanner | 13 | 15.7 | 25 | 14.8 | 13.7 | 32.4 |
| Our engine, round SQLite | 10 | 13.0 | 21 | 11.6 | 13.4 | 12.2 |
| Pages: finding, copying and freeing them | 10 | 8.5 | 14 | 5.5 | 8.8 | 2.7 |
| Pages: working out their patches | in the above | 4.8 | 8 | 4.6 | **9.1** | 1.0 |
| Log, segments, S3 client | 10 | 13.4 | 21 | 13.5 | 12.1 | 12.7 |
| SQLite, with its journal | 9 | 9.7 | 15 | 9.0 | 12.2 | 5.5 |
| Encoding | 5 | 4.7 | 7 | 5.0 | 3.9 | 3.9 |

A transaction of text makes about one `recvfrom` and one `sendto`, a fifth of a `writev`, and a tenth each of `epoll_wait` and `futex`. So few system calls are left to save.

**Where the prototype's gain is.** After its last step, the kernel, pages, SQLite and the log had 71% of its time. Here they have 73 µs, so in that proportion all the rest would be 30 µs, and ours is 86.
Those 86 have no large part. With the library code that each calls, the session's loop has 1.9%, decoding a statement 1.1, and no other function 1. The prototype had none of the work that they do for roles, limits, cancels, locks and statistics.

**One thing stood out, and it was new.** [Moves](patches-that-move-cells.md) had taken an invoice from [138,000 instructions](counting-the-engines-instructions.md) to 198,000. Its patches were a third of those, and a quarter of the busiest database's lane.

## What was changed

| | By itself |
|---|---|
| **A page is compared once,** for a mask of the blocks that differ. If few cells' bytes have changed, the same pointer is taken to have the same cell, so runs of pointers are compared by words and a new cell is not looked for among the old | An invoice takes 162,400 instructions, where it took 198,400. A read's 55,400 and a payment's 106,800 have not changed: that example's patches are short |
| **A merge keeps what came before a duplicate key,** if that transaction has changed no row. They used to run twice, and the merge's size halved | By estimate 7% of a lane's runs when 1% are delivered twice, and larger merges. Not timed apart |
| **Writes with a `write_rate` are merged,** which a merchant's own role has by default | Such a role had gained nothing from merging |

Instructions are from `crates/sql/examples/instructions`. The moves are still only a guess that the encoder checks, so no stored byte has a new meaning.

Patches are as short as they were. For 34,000 pages that SQLite changed, with integer and random keys, wide rows and merged writes, they grew by 0.13% at most.

**The compiler's profile is recorded again,** at 47c58b9d, and now with a run on one busy database. The old one overlapped it by only 66%. We have **not measured** what that gains: `quick` builds do not use it.

## Measurements

`quick` builds of e9725892, and of that with only these three changes, ran in turn on a 32-core EPYC. Every answer was right. The host withheld processors in the second and third pairs, and in the second far more from the earlier build.

| | Before | After | Gain in each pair |
|---|---|---|---|
| One database, thousand tx/s: `bench --nodes 3 --node-flags=--threads=4 --merchants 1 --mix 55/45/0 --connections 6000 --warm-up 2s --duration 6s` | 31.9, 21.8, 24.2 | 35.0, 27.9, 27.5 | 1.10, 1.28, 1.14 |
| One database under a merchant's role, thousand tx/s: `--mix 0/100/0 --style pipeline --begin --connections 2400 --duration 5s`, on three nodes of eight threads | 8.4, 8.6, 9.5 | 14.3, 12.3, 12.1 | 1.71, 1.42, 1.27 |
| There, the p99 in ms | 2,658, 367, 374 | 1,830, 314, **5,059** | |
| µs at saturation: `bench --nodes 8 --connections 18000 --warm-up 3s --duration 10s` | 180, 177, 188 | 167, 171, 185 | 1.08, 1.04, 1.02 |
| `--nodes 8 --rate 60000,200000 --duration 8s --warm-up 3s --patience 2s`: payments' p99 at 60,000, in ms | 161, 230, 161 | 161, 164, **181** | |
| There, µs | 253, 235, 235 | 253, **254, 253** | |
| Thousands committed of 200,000 | 141, 74, 126 | 144, 146, **119** | |

So one database gains a tenth or more, and a merchant's own role a quarter or more. The gain at saturation is about as large as the profile foretold, and no larger than the noise. At 60,000 tx/s none shows.
In the one quiet pair the p99 there was the same. We have not traced the seconds in the role's p99, which both builds had.

## What was not built

| | At most | Why not |
|---|---|---|
| Flat programs | 3 to 4%, by estimate | Of the engine's 13%, about 5 are checks and notes for each statement that such a program could skip, and it must first find that they do not apply. The rest is arguments, rows and what each run costs. Much of the 5 is in large functions with few instructions, so it is probably cold code, which the compiler's profile also removes. Every later feature would have to be taught to two engines |
| Deleting `Flight`, `Launched` and `Packed` | Nothing | Payments, every error's second reading and peers in format 13 go through them |
| Steps of open transactions as bytes | Their encoding is 4% | The session's general path has 26%, in no piece of more than 2. It would need a plain reader for steps |
| No journal in SQLite | 1.1% | [As before](compiled-plans.md), and a merge now relies on a failed statement's being undone |
| A journal in our own file | Less | Any but the one in memory draws random bytes under a global mutex for each transaction |
| Compressing segments once | 3.7% | Each merge compresses a shard's entries again, and that is what [shortens a restart](fewer-bytes-before-a-takeover.md) |

## How it meets the rest

The patches meet [what they did](patches-that-move-cells.md), and merges [what they did](merging-queued-writes.md), but for these:

| | |
|---|---|
| Write rates | Only writes of one tenant at one rate are merged, and only while the database is within its burst. The merge writes on credit, and can write no more than one brief write could. It is charged for its one delta |
| Stored code, triggers, sequences | SQLite's count of changed rows says whether the duplicate has left a trace. If it has, or has defined anything, the others run again as before. Its draws and notifications are dropped, and it then runs alone |

`mistakes/merging.toml` has a deliberate mistake for each, and `sql/tests/merging.rs` compares generated transactions both ways.

## Wrong guesses

- That the engine was a third of the time because of its own code. Two fifths of that third are ours, and the rest is SQLite and pages.
- That one role could stand for a thousand merchants in a benchmark. They then share one limit on transactions under way and one debt, and it committed 1,300 tx/s.

## What is left

- **The goals of 115 µs, 200,000 tx/s and 400 µs for an interactive transaction are missed.** Nothing that is left is worth more than 4% by itself. The gap to the prototype needs a path with fewer duties, and not a quicker one with the same.
- One database has since [met its goal](what-can-leave-the-busiest-lane.md), where there is a newer account of its lane and of interactive transactions. The seconds in a role's p99 [had three causes](bug-a-busy-role-never-left-its-debt.md), which are fixed.
