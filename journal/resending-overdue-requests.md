# When to send a bucket request again

Kind: decision. Area: bucket. Status: replaced.

**Problem.** A log position is durable only when all earlier ones are, so one slow PUT stalls every transaction on its
node. Sending a copy cures that. But in an outage, under 503s or on a starved CPU *every* request is late, and copies
make things worse.

## What we do

- A request is overdue at 1.18 times the 90th percentile of the last 128 small requests, plus 20 ms a megabyte. We use
  the 90th because the 99th lies inside the tail that we want to cut.
- The first copy of a small request goes with a twin: see [window-depth-and-resends.md](window-depth-and-resends.md).
  The figures below are from before that.
- Each answer earns a fifth of a copy, and 32 copies can be saved up. Without credit, or within a second of a 503, a
  silent request is repeated only once a second. An outage brings no answers, so the rule needs no outage detector.
- At most four attempts are in flight. A fifth replaces the *second* oldest: hanging attempts cannot block new ones, and
  a request that is merely slow still finishes, as its first attempt gets 30 s.
- Failures back off from 10 ms to 400 ms, with jitter. The cap is what recovery from an outage waits for.

## Measured

Over HTTP against the local bucket at 20-80 ms: 20,000 creates of 4 KiB, 200 at a time, one run each on a busy machine.

    cargo build --release --bins --examples
    target/release/examples/bucket_load --tasks 200 [--slow 0.005] [--no-resends]

| Bucket | Resends | p50 | p99 | p99.9 | Extra requests |
|---|---|---|---|---|---|
| No tail | on | 51 ms | 81 ms | 86 ms | 0.18% |
| 0.5% take up to 1 s longer | off | 52 ms | 81 ms | 819 ms | 0.01% |
| The same | **on** | 51 ms | 81 ms | **175 ms** | 0.72% |

A single request's p99 does not show the problem. A log's does, since each position waits for all before it.

On a simulated clock, from `cargo test -p bucket --test retries -- --nocapture`:

| Case | Result |
|---|---|
| 20,000 healthy creates | No copies; overdue at 92 ms |
| 100 writers, 60 s of silence | 1.0 attempts a second each; the last is answered 0.78 s after the outage |
| 100 writers, 60 s of 503s or errors | 2.6 attempts a second each; the last is answered 0.6 s after |
| Latency jumps by 400 ms, 50 writers | 55 copies in 5,000 creates; the threshold moves to 562 ms |

With the client short of CPU (15,000 requests in flight, on a machine with more work than cores) copies reached 7.5%.

## What it costs

- A copy that loses the race can land after its request was answered: after a later PUT of the same key, or after a
  DELETE. So can any request that timed out, so the protocol must allow for it anyway, but resends make it less rare.
- Dropping the loser closes its connection. On real S3 the next one needs a TLS handshake, which we have not measured.
- A whole-object GET is taken to be small, since its size is unknown. Large reads should name a range, or they spend
  credit that log writes may need.

## Signing bodies

S3 lets a client leave the body out of the signature. Client CPU for a 256 KiB create, three runs each
(`bucket_load --tasks 64 --bytes 256KiB [--sign-bodies]`): 406-434 µs signed, **212-231 µs unsigned**. At 4 KiB there is
no difference to see (121 and 117 µs). We leave bodies unsigned over TLS and loopback, and sign them over any other plain
HTTP, where nothing else would notice damage before the write is acknowledged.

What remains is 80-150 µs a small request. The profile is flat, with allocation at the top. At 40 writes per 1,000
transactions that works out to about 5 µs a transaction, so we kept `object_store` and wrote no client of our own.
