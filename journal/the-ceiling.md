# The ceiling on one machine is processor time, and it is spread thin

Kind: decision. Area: speed. Status: current.

## The problem

We wanted 160,000 tx/s for 150 s from 8 nodes on 32 cores. Offered that, `5f7d509` committed 114,845 a second, at 205 µs of node CPU, 48 of the generator's and 5 of the
bucket's. That is 30 of the 32 cores. For 160,000, the nodes would have to come down to about 150 µs. All figures here are measured.

[Putting spare workers on standby](workers-on-standby.md) had saved a quarter at 60,000 tx/s. We took that for progress on the ceiling, and it was none: at saturation no worker is spare.

## Where it goes

`perf record -g` of three nodes at saturation, with frame pointers and without LTO, on a Xeon:
`bench --nodes 3 --merchants 12000 --node-flags=--threads=2 --rate 22000`. The rows overlap.

| | % |
|---|---:|
| Running the SQL | 32 |
| Of that, inside SQLite and its page reads and writes | 20 |
| System calls, half of it the one `send` to the client | 12 |
| The allocator; `memmove` | 8; 7 |
| Finding pages in an image; copying and freeing its trie | 4; 4 |
| Scanning; encoding and decoding for peers | 4; 4 |
| Waking and timers | 4 |
| Encoding and compacting the log; the S3 client | 3; 3 |

No caller of the allocator or of `memmove` has 1%. Most of the time is spent waiting for memory that went cold during a transaction's 60 ms wait for the bucket.

## Options

| | Gain | |
|---|---|---|
| Read a trie node's eight reference counts before changing them, so that the misses overlap | Estimated 2%. At 105,000 tx/s, 223 and 227 µs with it, and 222 and 233 without | Kept, but **not shown** |
| Size a log batch before encoding it | Estimated 0.5%, not measured | Kept |
| [Send replies with their crowd](gathering-peer-writes.md#replies-come-in-crowds-anyway) | None at month-end | Kept, for being less code |
| No rollback journal; no compression of small frames; no timer for each answer; one check of a repeated foreign key | Under 1% each, by the profile | Not built. The first is needed by a savepoint |
| Hand each connection to its database's owner | 45 µs, for a client that keeps to one database | Not built. A pooled connection changes database with every transaction |
| **Profile-guided optimization** | See below | Every release build |

## Profile-guided optimization

A flat profile is what it is good at. Side by side on a busy Xeon, both without LTO, a transaction cost 146 and 143 µs against 186 and 170
(`bench --nodes 2 --merchants 6000 --node-flags=--threads=1 --rate 8000 --node-binary PATH`).

With LTO, on a quiet EPYC and alternately, it cost 175-177 µs against 207-210. That is about 15%, but at [different rates](earlier-benchmarks.md#sustained), and the cost falls a little as the rate rises.

At first it was a script that built a second binary, so hardly anyone would have run the faster one. Two things kept it out of `cargo build --release`. Cargo cannot pass a path to the compiler
for one profile only. And a stored profile finds functions by symbols that change with every feature and dependency, so it would go stale without a word.
`.cargo/rustc`, a wrapper round the compiler, solves both: it adds the profile to optimized builds only, and gives each crate symbols that depend on its name and version alone. `./optimize` now only records the profile again.

What that costs:

- A binary file of 3 MB in the repository, and bash for every build. `RUSTC_WRAPPER= cargo build --release` does without.
- **The profile still decays in silence.** A function that has changed is compiled as if there were none. Record it again after changing the compiler, or much of a transaction's path.
- It is trained on month-end and the interactive mix, which are also what we measure. Other work may gain less. SQLite's C is left alone.

## What else changed

The output of the runs that tried these one at a time was lost, so we give only what they come to together.

| | Why |
|---|---|
| A busy node of 4 GiB or more keeps freed memory, up to three quarters of its budget | Giving it back split huge pages, and it was soon faulted in again. It costs memory: at 120,000 tx/s the largest node held 2,143 and 2,239 MiB, where `4406a42` held 1,841 to 1,966 |
| Databases with one schema share their page 1 | SQLite copies it whenever it turns to another database, and one copy stays in the processor's cache |
| The sequencer writes every 7 ms, and not 10 | There is one of it to many logs, so it is the cheapest place to make payments quicker. With the rest, their p99 at 60,000 went from 173 ms to 160-163, and PUTs per 1,000 from 14.0 to 15.2, **just over the aim of 15** |
| The generator has fewer and busier lanes above 100,000 tx/s | It shares the cores. It now takes 30 to 35 µs. This is no gain in the database, so the old nodes were measured with it too |
| Prefetching into the processor's cache, switched on and off in a running cluster (`2750ad0`) | No way of doing it saved 2%. Removed |

## Where that leaves us

[runs-on-one-machine.md](runs-on-one-machine.md#the-number) has every run of `0f62c2a` beside `4406a42`, and the commands. A transaction costs 185-191 µs against 275-279 at 60,000 tx/s, and 171-172 against 201-202 at 120,000.
Offered 180,000 for 10 s, 144,000 and 161,000 commit, against 112,000 and 117,000.

**We claim 120,000, and miss 160,000.** The rule was fixed beforehand: the lowest of the rates that three rounds held. Those were 140,000, 120,000 and 120,000.

- On a quiet host 140,000 held once, at 223 ms, with 8 seconds of the 150 over the limit. 150,000 all committed, at 418 ms. So there the ceiling lies between them, at 28 to 29 busy cores.
- In the second round the host took one or two cores on average, and 130,000 fell seconds behind and gave up 49,964 transactions. The rule then kept the third round at 120,000, though the host was quiet again.
- The old build held 120,000 in its two quiet runs and collapsed in the busy one. The new one did not meet so busy a host at that rate. So these runs show a cheaper transaction and 42 ms less at the p99 more firmly than a higher number.

160,000 needs the nodes at about 140 µs (modelled: 28 cores, less 35 µs for the generator and the bucket). They take 159 at 150,000.

## An audit that did not finish

The second run at 140,000 ended with an error from one of the audit's queries, on a busy merchant's database, and so without a report. We had kept only the end of the message, which does not say what the error was.
The run's length fits the 60 s for which the audit repeats a query. **It counts as a miss, and its answers are unchecked.**

Seven of the eight other long runs, of both builds, also took about a minute more than their load and traffic, and the eighth took 6 s more. So something usually holds the audit or the shutdown up for nearly
a minute after a long run. We have not found what. In one later run of `0f62c2a` that did so, it was the audit: 60.3 s, where five others took 3 s.
