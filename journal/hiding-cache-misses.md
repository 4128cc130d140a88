# Hiding cache misses saved no processor time

Kind: decision. Area: speed. Status: current.

## The problem

At saturation a transaction costs the nodes about 150 µs, and the goal is 75. Many of the hottest instructions are single loads, which by their share take about 300 ns each.
So we tried to make such misses fewer, and to overlap the rest. **It gained nothing that we could measure, and we took it out.**
The goals of 75 µs, 240,000 tx/s, and 50,000 tx/s for one database are still missed.

## The budget

By call graph, of a `--profile quick` build on a busy host, where a transaction cost 229 µs. The machine has no hardware counters, so these are samples of time.

```sh
bucketbound bench --nodes 3 --node-flags=--threads=1 --merchants 3000 --connections 3500 --duration 8s
perf record --call-graph dwarf,32768 -p NODES
```

| | Share |
|---|---:|
| The engine: reads 6, invoices 10, the parts of payments 7 | 23% |
| Dispatch, locks, groups of answers, admission, the scheduler and the rest | 17% |
| Sessions, without the kernel | 16% |
| Clients' sockets | 14% |
| Log, segments and the S3 client. This run made 45 PUTs for a thousand transactions, and a full cluster makes 9 | 13% |
| Peers: sockets, encryption and decoding | 8% |
| The protocol of payments | 6% |
| Deltas, and freeing old versions | 3% |

Across those rows, the allocator has 5%, `memmove` 4%, reading clocks under 2%, and counting for `pg_stat_database` about 1%. The check for a slow statement has under 0.5%.
So those two explain half at most of the 3 to 6% that was lost near saturation.
A transaction makes 600 calls to `memcpy`, for 138 KB, of which 53 KB are pages. With 80% writes, finding, copying, journalling, comparing and freeing pages take 20%.

## What we built

| | Commit |
|---|---|
| Keep a forwarded transaction encoded until its turn, so that it is decoded into warm memory | 9cdb2ba6 |
| When a session wakes, or a group of answers is released, prefetch all that it will read | c37e8db7 |
| No prefetch in the allocator. Tasks that wait for a stop lie in a slab, and not in a linked list | d36a94f8 |
| Build each delta in a warm buffer | a5d1bd9d |
| A busy lane keeps its thread, and wakes another for the other work | f1e9f002 |
| The generator keeps neither statements nor buffers while it waits | c534caec |
| Free old versions a level at a time | ebdfe44e |
| Prefetch the next task | b3198e07 |
| Pass freed blocks between threads in bulk | 3fe75779 |
| Prefetch the top of an image's trie, and copy a page without counting a reference | f910a9f5 |

They were timed together, and **not each by itself.** Quick builds ran alternately on a 32-core EPYC that ran nothing else:
`bench --nodes 8 --duration 7s --warm-up 2s --patience 2s`, with `--merchants 20000 --rate 60000,140000`, and with `--merchants 1 --connections 5000`.

| | 5e8284a6 | With all ten |
|---|---|---|
| Nodes' µs at 60,000 tx/s | 234, 225, 209 | 224, 262, 226 |
| With 140,000 offered | 189, 200, 186 | 193, 189, 197 |
| Thousands a second that then committed | 132, 120, 135 | 128, 132, 128 |
| One database, in thousands a second | 23.0, 26.9, 21.0 | 20.0, 20.5, 25.0 |

The generator took 35 to 41 µs in all runs. The commit "Take out the prefetching and its kin, which gained nothing" undoes them.
It leaves four small edits that plainly do less, such as drawing a statement's secret in one call and not in 32. They are too small to time.

## Larger batches

5445be9a lets the environment set these, and ac7853ce undoes that. They were timed with only the first three changes, and the host took processors away in all these runs.

| | µs at 60,000 | With 140,000 offered | Payments' p99 at 60,000 (ms) |
|---|---|---|---|
| f2ea2d45 | 271, 238, 271 | 220, 214, 210 | 213, 157, 160 |
| The first three changes | 224, 269, 263 | 184, 202, 200 | 156, 180, 157 |
| And a beat of 6 ms, on which all send to one node at the same moment | 275, 253, 202 | 211, 214, 183 | 168, 220, 158 |
| And turns of 2 ms, with threads slower to wake | 238, 263, 273 | 191, 170, 190 | 162, 197, 168 |
| And the parts of payments queued with the writes | 230, 203, 244 | 191, 202, 195 | 161, 162, 161 |
| And a nap of 300 µs before a thread waits for sockets | 186, 239, 219 | 158, 197, 188 | 173, 177, 177 |

The second row's gain at 140,000 did not come again in the runs above. The nap may save a tenth, for 15 ms of the p99. It might pay if only a node near saturation took it.

## Wrong guesses

- **That time which leaves a function leaves the profile.** Without its prefetch the allocator lost 1.1 points, and `memmove` gained 0.7. Sessions' functions lost about one point, and prefetching for them took 0.45.
- **That a busy host can compare builds side by side.** It showed the ten changes 2 to 4% cheaper three times in a row, and the generator 12 to 17%. One binary cost 168 µs there, and 240 within a minute.

## What is left

No item that we found is worth more than 2%, and ten of them did not add up. Halving the cost needs a change of shape. We built none of these:

- A payment's part took about six times as long in the engine as it does when warm, and an invoice twice. Payments are a tenth of the transactions, and about a fifth of the time.
- A mutable tip, or one SQLite transaction for a run of writes, would take away part of the pages' 20%.
- A release build could split each function's cold blocks out, since code seems to be as cold as data.
