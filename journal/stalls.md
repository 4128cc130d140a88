# The ceiling was set by stalls, not by CPU

Kind: decision. Area: speed. Status: current.

All figures are measured. Unless it says otherwise they are of six nodes on 22 cores of a Xeon virtual machine, with builds running on the other ten:

```sh
taskset -c 0-21 bucketbound bench --nodes 6 --merchants 30000 --node-flags=--threads=4 --rate 80000 --duration 90s --warm-up 3s --json
```

## The problem

100,000 tx/s held in some runs and not in others, and long runs had "a few worse seconds". We had blamed a busy host, then
suspected a regression, and then spent a while [saving microseconds](cpu-per-transaction.md). The p99 of each second told another story:

```
179 181 180 179 187 180 179 181 182 180 181 345 181 182 178 180 300 179 178 179 178 180 181 206 179 211 271 179 298 ...
```

Most seconds were as good as an idle cluster's. About one in six had a stall of 100-200 ms, and those alone put the run's p99 at
264 and 269 ms. A stall of any one log reaches every busy shard within a round trip, through the payments that follow its prepares.

## Finding it

An ordinary profile cannot show this: the cause is a small share of all samples. We sampled every core with timestamps
(`perf record -C 0-21 -g -F 499`), cut the samples into 25 ms windows, and listed each thread that spent most of a window in one function.
The long ones were all zeroing fresh memory, which is slow on this machine. Those in the nodes were on threads
that nobody waits for. Those in **the local bucket** were not:

- It joined the pieces of a roll-up, up to 64 MB, on a thread that serves requests. That took up to 200 ms.
- It then wrote the body while holding one of 32 locks chosen by the key's hash. Some log write nearly always hashed there too.
  Resending could not help, since a copy has the same key.

All nodes also made their large merges in the same second, because they had started together.

Our guesses before looking were huge-page compaction (`compact_stall` did not move), disk write-back (`vmstat` showed none at those
times) and moves of busy shards (the logs had none).

## The fix

The bucket writes a body, in the pieces that it arrived in, as a dead record in a segment that no other writer has. Only the one byte that makes
it live is written under the key's lock. It also keeps freed memory for a minute, and nodes vary their roll-up interval by a quarter either way.
The three went in together, and we did not measure them apart.

| | Offered | For | Payment p99 | Worst second |
|---|---:|---:|---:|---:|
| Before | 80,000 | 100 s, 90 s | 264, 269 ms | 413, 394 ms |
| After (`e75ed4d`) | 80,000 | 90 s | 184 ms | 197 ms |
| After, with `--connections 16000` | 92,000 | 130 s | 189 ms | 209 ms |

On a quiet 32-core EPYC the stalls were rarer, and the gain smaller. Payments' p99 in ms, in three alternate runs of
`bench --nodes 8 --rate 60000,100000,120000,140000 --duration 25s --warm-up 3s --patience 2s`. The new build has the savings of CPU as well:

| | 60,000 | 100,000 | 120,000 | 140,000 |
|---|---|---|---|---|
| Before (`b3149c8`) | 323, 177, 177 | 194, 183, 185 | 262, 201, 200 | 2,345, 1,347, 1,276 |
| After (`c4507b8`) | 180, 179, 179 | 186, 185, 185 | 194, 193, 195 | 607, 235, 357 |

So the regression that we had suspected in `b3149c8` was not one.

## What it means

This made the stand-in for S3 more like S3, where one key's upload does not hold up another's. It did not make a node faster, and says
nothing about real S3's own tail. What it does show is how little slack the design has: a bucket that stalls one log for 150 ms every six
seconds, in a way that resends cannot get round, costs the whole cluster its p99.
