# Batches, merged writes, patches and GETs, beside 0.2.0

Kind: check. Area: speed. Status: done.

Release builds of db2d051f and ba359028 ran in turn on 32 cores, three times each, with the later build's generator and bucket. Every answer was right.
The later build's compiler profile was recorded before these changes. The host withheld some processor time, and the limit on open files allowed 19,000 connections. The last two commands ran at the same time.

| | db2d051f | ba359028 |
|---|---|---|
| **`bench --nodes 8 --connections 18000 --warm-up 3s --duration 12s --limit 10s`** | | |
| Nodes' µs for a transaction | 157, 150, 152 | 148, 144, 145 |
| With `--style pipeline --begin` | 157, 151, 155 | 150, 144, 153 |
| **`bench --nodes 8 --rate 60000,160000,200000 --duration 15s --warm-up 3s --patience 2s`** | | |
| Payments' p99 at 60,000 (ms) | 163, 173, 161 | 160, 173, 160 |
| At 160,000 | 2,394, 1,647, 562 | 680, 812, 2,267 |
| Thousands committed of 200,000 | 150, 146, 148 | 158, 157, 160 |
| **`bench --nodes 3 --node-flags=--threads=4 --merchants 1 --mix 55/45/0 --connections 6000 --warm-up 2s --duration 8s`** | | |
| tx/s | 27,846, 33,466, 32,896 | 34,236, 38,648, 35,812 |
| **`bench --nodes 3 --rate 200 --latency s3`** | | |
| Reads' p50/p99 (ms) | 118/191, 119/195, 117/187 | 43/124, 43/129, 43/122 |
| Writes' p99 | 192 to 202 | **210 to 218** |
| Payments' p99 | 325, 327, 307 | **354, 350, 346** |
| **`scale billing --memories 256MiB --rates 500,1500 --duration 20s`, at 1,500** | | |
| µs | 2,081, 2,073, 2,127 | 711, 704, 703 |
| The same with `8GiB` | 304, 299, 314 | 219, 215, 237 |
| KB read; uploaded | 425 to 429; 12.5 to 12.9 | 11.5; 5.3 |
| p99 (ms) | 186, 170, 206 | 95, 95, 95 |

**The processor time at saturation fell by about 4%, where we aim at a third.** Merging gains less on one database than [its own runs](merging-queued-writes.md) showed, whose baseline was overloaded.

On S3's latency, writes and payments have a higher p99, and we have not traced why. [Reads by GET are not the cause.](confirming-reads-by-get.md#figures) With `--merchants 1000 --warm-up 60s` payments were no slower, but the bill was 13% higher.
