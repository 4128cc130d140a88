# Format 12's figures beside 0.1.0

Kind: check. Area: speed. Status: done.

Release builds of 83518944 and cfc97ab0 ran alternately, three times each, on a virtual machine of 32 cores. The host withheld processors in the first run of each.
**We lost the third run's figures for cfc97ab0,** by printing more than we kept, so it has two. Every answer that we kept was right. [Another entry](figures-of-earlier-builds.md) has the commands.

| Offered | 83518944: payments' p99 (ms) | Nodes' µs | cfc97ab0: payments' p99 (ms) | Nodes' µs |
|---|---|---|---|---|
| 60,000 | 198, 171, 170 | 253, 232, 235 | 162, 156 | 179, 150 |
| 120,000 | 1,532, 182, 190 | 189, 178, 184 | 204, 166 | 153, 145 |
| 160,000 | 2,322, 864, 1,740 | 178, 155, 166 | 1,241, 204 | 142, 135 |
| 180,000 | 2,322, 2,168, 2,269 | 177, 150, 171 | 2,293, 332 | 143, 131 |
| A surge | 2,222, 1,230, 1,423 | 141, 121, 128 | 311, 186 | 96, 82 |

The surge is `bench --nodes 2 --node-flags=--threads=2 --merchants 500 --rate 3000 --surge 40000 --connections 16000 --duration 12s`. It left no outcome unknown, but it did not starve the host, as the run that had done so did.

For 150 s, cfc97ab0 held 160,000 tx/s at 227 ms in one run, and 140,000 at 201 in another. Prepared statements took 166 µs at 60,000, and a payments' p99 of 174 ms.
