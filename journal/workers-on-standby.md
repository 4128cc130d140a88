# Spare workers stand by, and what else was tried to make a transaction cheaper

Kind: decision. Area: speed. Status: replaced.

Standby has since been removed, because [it stranded requests](bug-standby-strands-a-request.md).

## The problem

A transaction cost 260-279 µs of node CPU at 60,000 tx/s, and we wanted 190. At saturation the same code cost about 183, so a third of the cost
was not work at all. All figures here are measured, on an otherwise idle 32-core EPYC virtual machine unless it says otherwise.

`bench --nodes 8 --rate 60000` gives each node four threads, and work for two. With `--node-flags=--threads=2` a transaction cost **198 µs, with the same p99**.
tokio wakes an idle worker whenever two tasks are ready, so all four keep falling asleep and waking up with cold caches. Yet two threads commit only 89,000 tx/s,
and a node that is started by hand gets one thread for each core. No fixed number is right.

## Options

Loading 40,000 databases takes longer than measuring them, so each variant was switched on in a running cluster, between stages of 5 or 6 s
(`--rate 60000,60000,...`). Each figure is one stage. Stages of one variant differ by about 2%.

| | µs at 60,000 | Payments' p50 (ms) | |
|---|---|---|---|
| Four workers, as before | 268, 271, 260 | 132-138 | |
| A second worker sleeps 0.3, 0.5, 1 or 2 ms before it joins in | 255; 234; 229; 194 | 137; 136; 139; 141 | Ten lines. But it buys CPU with latency, and all four threads still take turns |
| The same with 1 ms, and the last worker sleeps 0.2 or 0.5 ms before it parks | 236; 230 | 141; 143 | Nothing more |
| Two workers, fixed | 198 | 133 | The aim |
| An executor of our own, or a thread for each share of the databases | | | Not built. [Contention is not the cost](cpu-per-transaction.md), and tokio's sockets and timers need its own workers |
| **Spare workers on standby** (a later build) | 201, 205, 205, against 257, 265, 254 with four | 130-132, against 129-131 | Chosen |

`host/src/workers.rs` measures how busy the workers are every 40 ms. It blocks those that are not needed, where tokio cannot wake them, and calls them back after one period
in which the rest had no idle time. A period of 100 ms gave the same (204). Two always stay in service.

We first meant to block in tokio's `on_thread_park`. A worker there still counts as searching for work, and while one searches, tokio wakes no other. So a task blocks the worker instead.

## The rest of the profile

With frame pointers, on three nodes: SQL and pages 34%, the kernel 22% (a third of it the one `send` to the client), the allocator 9% across all of these, the scanner 5%,
the S3 client 3.5%, encoding and decoding for peers 4%, and encoding the log 3%. No function of the session or the forwarding path has more than about 3%.

| Idea | Without | With | |
|---|---|---|---|
| A worker keeps up to 127 freed blocks of each size, and not 15 | 201, 199, 205 | 196, 200 | |
| Up to 1,023 | The same | 194 | Transactions end in crowds, which overflowed the small stacks |
| **That, and prefetch the next block** | The same; at saturation 184, 188 | 193; 174, 180 | Kept, with 511 blocks and at most 5 MiB a worker, which we did not measure apart |
| Write to peers every 6 ms, and not every 3 | 199, 205 | 199 | And 9 ms more for a payment. Dropped |
| Give freed memory back only when near `--memory`, or idle | 254, 205; at saturation 173, 182 | 257, 201; 184, 188 | Dropped: see below |
| **A session keeps no buffers between requests; metrics are not looked up by label; a smaller future for a transaction** | | | About 1% each in the profile, and not measured alone. The first is also less code |

**What misled us.** The allocator gives memory back every second, which had left only a third of a node's heap in huge pages. Side by side on a machine with 120 runnable threads,
never giving it back cost 182 and 191 µs against 207 and 214. We built a policy around that ("Keep freed memory while a node is busy and well within its budget"). On the quiet machine it
saved nothing. On that busy machine, consecutive stages of one binary differed by up to 20%, so we stopped using it for anything but profiles.
