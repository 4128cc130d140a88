# Merges grow to 32 writes, and a lane gets no thread of its own

Kind: decision. Area: speed. Status: current.

## The problem

One database took 34,000 to 39,000 tx/s, where the goal is 40,000, and an interactive transaction far more than its goal of 400 µs.
A release build of e8630075, with [the changes before these](where-the-microseconds-go.md), has since taken 43,000 to 45,000 on a quiet machine. Under a merchant's role it took 21,000.

## Where the time goes

These are samples by call graph of a `quick` build of e8630075, on a crowded Xeon. It has no hardware counters, so `perf stat` counts no instructions there.

| One database's lane | % |
|---|---:|
| Merged writes: SQLite's statements, and the lookups for foreign keys | 26 |
| Our code round them | 18 |
| SQLite's commit, and copying pages into the image | 15 |
| Working out patches: moves 13, comparing 5, checksums 2 | 22 |
| Appending, parking, taking from the queue | 8 |
| Writes that run alone | 11 |

| An interactive transaction, at 2,500 a second on three nodes | % |
|---|---:|
| The engine, for steps | 17 |
| The engine at COMMIT, with its replays | 3 |
| The owner's other work for steps and commits: pins, row locks, payments | 17 |
| The session, and its gateway's record of steps | 32 |
| Links between nodes: TLS, system calls, decoding | 11 |
| The log and the S3 client | 10 |
| The scheduler, and the rest | 10 |

No function of the second has over 1.5%, but for `memmove` with 6.7, whose largest caller has 0.4. **We had expected replays, encoding or wake-ups to stand out, and none does.**

## Options

`bench --nodes 3 --node-flags=--threads=4 --merchants 1 --mix 55/45/0 --connections 6000` ran for 3 or 4 s at a real-time priority, with a switch for each option in one `quick` build. Every answer was right.

| | Thousand tx/s | µs | |
|---|---|---|---|
| Merges of up to 16 | 28.2, 25.6 | 106, 124 | |
| With a kind of work for a lane that is behind | 28.4, 27.2 | 111, 122 | |
| The same, and up to 32 | 31.7, 30.7 | 97, 96 | **Kept,** without that kind |
| The same, and up to 64, with four times the steps | 31.4 | 95 | It would hold the lock for longer, and gains no more |
| Later, up to 32, without that kind | 25.1, 24.9, 23.3 | 104, 108, 107 | |
| In turn with those, with it | 24.0, 24.0, 25.4 | 118, 119, 118 | **Taken out** |

- **Larger merges gain about a tenth.** One in twenty was cut short and halved the size, so they averaged 19. The size now also grows by an eighth, which was not timed apart.
- **A thread for the lane gains nothing.** It had seemed to run for only two thirds of the time, but three quarters of the rest was the machine's doing. Commit 71761f3d has it, and 5c2a0d47 removes it.
- **A page's checksum** comes from a library that chooses its instructions as it runs. It had 1.8% of the lane, so that gains under 1%, which we could not time. The values are the same.
- **The compiler's profile** now has a run under a merchant's role, as a driver's pipeline, and twice as many interactive transactions. It had no role at all. The last one overlapped it by 74%, and we have not timed what it gains.

A merge has the steps and memory of one brief write, whatever its size, so it [meets the rest](merging-queued-writes.md#what-it-meets) as before.

## A release folder with another profile

Cargo does notice a newer profile, by the absolute path that the compiler lists. So only a folder that another checkout had built kept its old dependencies, and then failed to link. `.cargo/rustc` now makes each crate depend on that path too.
A copied folder of a small project rebuilt its dependency with this, and not without.

## What is left

- **A merchant's role cannot reach 40,000 tx/s through 12 threads.** It may have [128 transactions under way for each](bug-one-roles-flood-slowed-the-others.md), which at 73 ms is 21,000 a second. That bound keeps the others' p99, so we left it. By that bound the role needs clients' nodes with 24 threads or more, which we have not timed on a quiet machine.
- **115 µs at saturation and 400 µs for an interactive transaction are missed.** Release builds took 133 to 142, and 878 to 924 on a saturated machine. An interactive one has six round trips with its client and five with an owner, each through cold code. Only a plain path for steps could halve that, and it would need their locks, pins and revisions.
- Patches could be worked out on another thread, for at most a fifth of the lane. An entry would then be appended before its bytes exist.
- The plain path has one reader (`plain.rs`) and one loop (`express.rs`), so neither can be deleted. Limits and privileges are still looked up by name, for 1% and outside the lane.
