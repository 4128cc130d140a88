# Which shard gets a snapshot when memory is short

Kind: decision. Area: storage. Status: current.

## The problem

The benchmark's databases are small, so its writes keep landing on pages that are dirty already. In large ones each write dirties pages of its own, the
budget for them fills in seconds, and snapshots follow memory and not the clock. Measured, one run each, with 6,000,000 customers:

```sh
taskset -c 0-21 bucketbound bench --nodes 6 --merchants 30000 --customers 6000000 --history 3 --connections 12000 --node-flags "--threads=4 --memory=1GiB" --rate 30000
```

| `--memory` | Offered | Committed | Payment p99 | PUTs per 1,000 | Node CPU |
|---|---:|---:|---:|---:|---:|
| 4 GiB, the default | 55,000 | 55,015 | 179 ms | 22 | 200 µs |
| 1 GiB | 30,000 | 25,829 | 4.7 s | 104 | 719 µs |

So **the month-end figures needed the pages in daily use to fit in memory**. [That has since changed](beyond-memory.md), as has the order chosen below. Past that, the cost is snapshots, and reading pages back from the disk cache.

## Options

Under pressure we took shards in the order in which they fell due, however little they held. Taking them by dirty bytes times age should need
0.56 of the snapshots at Zipf 0.8 (modelled). We built that (`9bb159f`), and also tried 96 snapshots at once instead of 32. Measured side by side, with
`--nodes 1 --node-flags "--threads=5 --memory=2GiB" --merchants 5000 --customers 1500000 --history 3 --connections 5000 --duration 40s --warm-up 15s`:

| | Offered | Payment p99 | PUTs per 1,000 | Node CPU |
|---|---:|---:|---:|---:|
| **In order of age, 32 at once** | 10,000 | 170 ms | 52.9 | 324 µs |
| By size times age | 10,000 | 170 ms | 41.3 | 384 µs |
| The same, 96 at once | 10,000 | 170 ms | 41.7 | 389 µs |
| **In order of age, 32 at once** | 13,000 | 745 ms | 39.3 | 253 µs |
| In order of age, 96 at once | 13,000 | 2,114 ms | 79.6 | 359 µs |

The cores were saturated in the last two rows. The new order saved PUTs and cost CPU, which is what runs out. Our reading, not traced: it favours
middling shards, whose every manifest carries up to 384 pages again. More snapshots at once only made each smaller. We kept what we had.

## Not built

A dirty page takes 5 KB, for a change of a few hundred bytes. Keeping only the change, as recovery already does, or spilling dirty pages to the
disk cache, would let snapshots keep to the clock. That is where we would look next.
