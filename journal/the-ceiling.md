# The ceiling on one machine is processor time, and it is spread thin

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
| **Profile-guided optimization** | See below | `./optimize` |

## Profile-guided optimization

A flat profile is what it is good at. Side by side on a busy Xeon, both without LTO, a transaction cost 146 and 143 µs against 186 and 170
(`bench --nodes 2 --merchants 6000 --node-flags=--threads=1 --rate 8000 --node-binary PATH`).

With LTO, on a quiet EPYC and alternately, it cost 175-177 µs against 207-210. That is about 15%, but at [different rates](../docs/performance.md#sustained), and the cost falls a little as the rate rises.

It is a script, and not what `cargo build --release` does. A stored profile names functions by hashes that change with the compiler and with any dependency, so it would go stale without
a word. And cargo cannot pass a path to the compiler for one profile only. The script takes two builds, and leaves SQLite's C alone.
