# Each kind of work is left to one thread, and a busy node works in rounds

Kind: decision. Area: speed. Status: current.

## The problem

At saturation a transaction cost the nodes about 150 µs, against a goal of 75 and a floor of about 35. [Ten local changes](hiding-cache-misses.md) had gained nothing.
What follows saves about a tenth near saturation. **The goals of 75 µs, 240,000 tx/s, 50,000 tx/s for one database and 220 µs for an interactive transaction are all still missed.**

We first counted, by `perf stat` on two busy nodes. A transaction made 2.6 system calls, of which its client's read and write are 2, and 0.12 context switches. So little is left there.
But on this machine, handing a cache line to another core takes 240 ns, and a load beyond a core's own 1 MB takes 150 to 400 ns. The shared cache does not show at all.
Four threads that each take a few writes each load all the code of a write from there.

## Method

One binary's cost drifts by a fifth within a minute, even on a machine that runs nothing else. So a file switched the options **every second in one running cluster,** in turn and back again, and each figure is the median of 4 to 7 such seconds.
That is 8 nodes on a 32-core EPYC, with 10,000 or 20,000 merchants. Differences under 3% are noise. Every answer was right.
Commit 3a3f2fb5, on the branch `lanes-knobs3`, has every option and the script. Its parent has the first table's runs.

Neither build had a fresh recorded profile, so both cost up to half more than a release does. Times are the nodes' µs for a transaction, with the worst kind's p99 in ms in brackets.

## Options

A release build, while the host took up to a sixth of the processors away:

| | At 60,000 tx/s | Overloaded | Closed loop: µs, tx/s |
|---|---|---|---|
| None | 246 (165) | 198 | 176, 119,000 |
| Payments as a kind of their own | | 184 | |
| Rounds of 1 ms alone; of 3 ms alone | 223 (181) | 181; 177 | |
| The generator naps for 1 or 2 ms | | 174 | 161, 139,000 |
| Rounds of 3 ms, that kind, and one thread for each kind. In the closed loop, that nap too | 173 (205) | 163 | 152, 139,000 |
| The same with rounds of 6 ms | | 172 | |
| The same as at 3 ms, with payments among the writes | | 172 | |
| With turns of 2 ms | | 160 | |
| With threads more loyal to their kind, and slower to wake | | 167 | |
| With calls decoded only at their turn | | 168 | |
| Alone: the generator takes its newest idle connection | 238 (163) | 193 | |
| Alone: no prefetch in the allocator | | 191 | |
| Alone: identities compared for each right, as before | | 184 | |

The last row should be no better than the first, which shows how noisy that column is. Then a `--profile quick` build, on a quiet host:

| | At 60,000 | At 115,000 | At 135,000 | Interactive, at 18,000 |
|---|---|---|---|---|
| None | 255 (156) | 211 (172) | | 1,212 (279) |
| 1. The generator naps for 1 ms | 253 (159) | 209 (175) | 190 (273) | |
| 1, and payments as a kind | 264 (163) | | | |
| 1, and one thread for each kind | 244 (159) | | | |
| **2. Both of those** | 231 (158) | 206 (176) | 191 (289) | 1,219 (335) |
| 2, and one thread for the node's own tasks too | 234 (165) | 203 (196) | | |
| 2, and rounds of 0.3 or 0.5 ms | 230 (163) | 201 (181) | 181 (338) | 1,150 (338) |
| Those, and clients' work waits 3 ms for company | 204 (166) | 196 (189) | 184 (228) | |
| 2, and rounds of 1 or 1.5 ms | 191 (174) | 191 (203) | 183 (250) | 1,107 (365) |
| **3. Those, with turns as long as a round** | | 191 (194) | 174 (245) | |
| 2, and rounds of 3 ms | | 182 (218) | | |

## What we chose

- **Row 2,** since it costs whole transactions no time.
- **Row 3, growing from nothing as a node's threads go from 50% to 70% busy.** Near saturation it shortens the queues by more than it delays. At 60,000 it would save a sixth for 16 ms, and there we prefer the latency.
- **Neither, on a node with many interactive steps.** Their transactions make dozens of hops, with rows locked.

The rule that joins these was not itself timed in that way. Three smaller things went in too:

- The administrator's identity is an empty string, and each look at a right compared it. The C library does that with a masked load from an unmapped address, which is very slow. It was 5% of a `quick` build's profile. No gain showed in the release build.
- The generator frees its statements and buffers before it waits. That was not timed by itself. Its nap saves it 2 to 8 µs, and it now takes about 31, over half of it in the kernel.
- It used at most 16,000 connections, which by themselves bound the rate near 180,000.

## Under a surge

`bench --nodes 2 --node-flags=--threads=2 --merchants 500 --rate 3000 --surge 40000 --connections 16000 --warm-up 2s --duration 12s --patience 2s` ran on dev builds and six shared cores. The books were right each time.

| | tx/s | Payments' p99 (s) | Unknown outcomes | Refusals' p99 (s) |
|---|---|---|---|---|
| 3140871a, on a busy host | 6,100 | 4.1 | 0 | Not kept |
| With these changes, likewise | 8,800, 9,100 | **6.2, 6.3** | **1,510, 1,048** | Not kept, **4.3** |
| The same binary, as the host grew quieter | 13,800, 13,400 | 4.4, 4.3 | 0, 0 | 0.16, 0.30 |

Our guess is that each turn of a payment waited behind all other work, where it used to go first. So payments go first again once any queue is 8 ms behind. **We have not run the surge, or timed anything, since that change.**

## Not taken

| | |
|---|---|
| Three threads a node, or six, in place of four | In the closed loop they gave 151,000 and 121,000 against 139,000. But offered 135,000, three fell seconds behind where four did not |
| Splitting cold blocks out of functions, with `ext-tsp` placement and hot sections kept together | 160, 167 and 158 µs against 170, 168 and 165, alternately at 130,000 with the old profile. The build took 485 s against 473. It is worth trying with a fresh profile |
| A busy lane keeps its thread for 8 or 20 ms | One database went from 23,000 to 29,000 tx/s on the busy host, and from 26,000 to 26,000 or 27,000 on the quiet one |
| Huge pages | Over nine tenths of a node's memory is in them already |

## Other interfaces

At 100,000 tx/s, twice each in that release build, text cost 198 and 190 µs. Pipelines cost 204 and 198, or 196 and 197 with BEGIN, and prepared statements 208 and 204. So all are within 8% of text.

`pgbench -M prepared` ran on one node of a `quick` build, on a busy machine. Its own script ran once, with 4 clients at 25 tx/s, so that row is largely the log's fixed cost.

| µs | As `postgres` | Over TLS | As a merchant | Both |
|---|---|---|---|---|
| `select-only`, 300 clients | 61, 60, 57 | 67, 77, 66 | 82, 71, 80 | 89, 90, 85 |
| Its own script | 2,210 | 2,148 | 2,081 | 2,483 |

## The distance to the floor

A transaction still costs about four times the floor. Apart from the kernel, `memmove`, the allocator and finding a page, no function has 2% of the profile. Over a hundred have 0.12 to 0.6%, which is one to three misses each.
We infer some 500 misses in a row. Larger batches keep the code warm, but then what one stage hands to the next has gone cold, which would explain why rounds of 6 ms gain no more than those of 3.

| | Share | What would remove it |
|---|---:|---|
| The engine, with pages and deltas | 30% | Fewer pages for each write. A run of writes in one SQLite transaction saves at most 3.5% here |
| Sessions, and coding statements and answers | 18% | Forwarding the client's bytes, and checking rights and writing replies at the owner |
| The kernel | 15% | Nothing that we know of |
| Dispatch, locks, payments' protocol, the log and all else | 37% | State that one thread owns, with no atomic counts |

One database is bounded by its lane, in which a write takes about 85 µs. 50,000 tx/s needs 40, and all of committing and comparing pages is only a third of it.
An interactive transaction makes about 15 system calls, and each of its steps costs about as much as a whole transaction.

## Wrong guesses

- **That the nap was the lever.** Without one thread for each kind, rounds gain about half as much.
- **That acknowledgments sent by timer, or the congestion control, weighed on the sockets.** Each is 0.2% of the profile.
