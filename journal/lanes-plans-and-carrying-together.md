# What lanes, plans and carried batches gain together

Kind: check. Area: speed. Status: done.

`bench --nodes 8 --rate 60000,120000,160000 --duration 20s` ran on 83518944 and 5f3cbdc8 alternately, three times each, on a 32-core EPYC. The newer build had a freshly recorded profile. Every answer was right, and nothing was given up.

| Offered | Build | Nodes' µs a transaction | Payments' p99 (ms) | Median dollars a million |
|---|---|---|---|---|
| 60,000 | 83518944 | 251, 258, 240 | 172, 170, 170 | 0.079 |
| | 5f3cbdc8 | 214, 191, 201 | 156, 155, 155 | 0.089 |
| 120,000 | 83518944 | 185, 188, 179 | 210, 216, 183 | 0.043 |
| | 5f3cbdc8 | 157, 158, 158 | 179, 162, 162 | 0.048 |
| 160,000 | 83518944 | 187, 167, 162 | 7,696, 3,371, 2,238 | 0.047 |
| | 5f3cbdc8 | 148, 137, 139 | 1,760, 205, 209 | 0.047 |

The host took processors away during the older build's first two runs and the newer one's first. In the other runs alone, processor time fell by 11 to 19%, far short of half.
The bill rose by 13% at the lower rates, probably because the sequencer writes twice as often. The simulator had forecast a payments' p99 of 136 ms.
