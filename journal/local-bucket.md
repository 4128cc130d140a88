# The local bucket, and local clusters

Kind: decision. Area: testing. Status: current.

**Problem.** Every test and benchmark runs on this server, on the same cores as the nodes. It must be right about
create-if-absent and LIST, survive `kill -9`, hold millions of objects, and stay out of the measurements.

## Storage

Objects are appended to segment files and indexed in memory. A delete overwrites one byte of the record, so there are no
tombstones to carry along, and a segment that is half dead has its survivors moved and is removed. We did not build the
obvious alternative, a file per object: it needs a create, a rename and an unlink for each short-lived log object, and a
walk over millions of files at each start.

A write used to hold one of a few "lanes" while it wrote its body. That [stalled the benchmark](stalls.md), and now it holds a lock only to make the body live.

Nothing is synced. The process may die, but the machine may not: this is a stand-in for S3, not a place for real data.

## Measured

`target/release/examples/bucket_load`, after `cargo build --release --bins --examples`. Eight server threads, 20-80 ms,
limits on, a 32-core machine with other work on it. With 4,000 in flight the latency alone caps the rate at 80,000/s.

| `--tasks 4000 --bytes 1KiB` | Creates/s | GETs/s | Server CPU per create / GET |
|---|---|---|---|
| 8 write lanes | 63,300 and 51,900 | 66,100 and 68,300 | 62-63 / 47-56 µs |
| **32 write lanes** | 66,400 and 66,200 | 68,700 and 68,900 | 62-71 / 53 µs |

A run of the first row under the profiler managed 35,000 creates a second, with context switches at the top of the
profile, which is why we tried more lanes. Our very first figure, 26,000, was the measuring client's limit on four threads.

| Other runs, with more work on the machine than cores | Result |
|---|---|
| `--tasks 15000 --objects 134 --bytes 256B --latency 100-400ms` | 2,010,000 objects over 15,000 connections, at 24,500 creates and 43,500 GETs a second. Restart in 5.1 s, 389 MB resident |
| `--tasks 16 --objects 20 --bytes 16MiB` | 5.4 GB at 2.4 GB/s. A 4 KiB range of such an object costs the server 250 µs at this low rate |

We have not yet filled it with tens of gigabytes.

## Where it differs from S3

- It checks no signatures, and every bucket name exists, so that any script's credentials work. The access key id only
  picks a client's faults. Signing, and the refusals of a wrong secret and a missing bucket, are tested against versitygw,
  which passes the same contract (`crates/lab/tests/store_contract.rs`).
- Limits are counted in whole seconds, so a burst across a boundary can get twice the limit through.
- It cannot know where a cluster's prefix ends, and assumes one segment unless given `--prefix-depth`.
- No multipart or `aws-chunked` uploads. Nodes use neither.

## Children that never outlive their parent

Fault tests pause nodes, and are themselves sometimes killed. Linux's parent-death signal needs `unsafe`, and fires when
the spawning *thread* ends. A child that watches a pipe cannot act while paused. So a cluster's processes join the process
group of a one-line shell, which waits for the end of a pipe from the parent and then kills the group. That also works
for programs that are not ours, and keeps Ctrl-C from reaching the bucket before the nodes have stopped.

A port must stay a node's own while the node is dead. We choose it below the ephemeral range, and hold the UDP port of the
same number as a lock that other test processes respect and that the kernel releases.
