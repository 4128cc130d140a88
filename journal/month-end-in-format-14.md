# Month-end in format 14 is no slower

Kind: check. Area: speed. Status: done.

Release builds of db2d051f and 4f504789 ran month-end alternately on a quiet machine of 32 cores: 8 nodes, 60,000 tx/s, about 30 s a run. Every answer was right.

| | db2d051f | 4f504789 |
|---|---|---|
| p99 of reads, in ms | 90, 88, 87 | 88, 88, 87 |
| Of writes | 148, 147, 145 | 145, 145, 145 |
| Of payments | 165, 163, 162 | 161, 160, 161 |
| The nodes' µs for a transaction | 215, 194, 190 | 191, 175, 169 |
| Requests, for a million | $0.15 | $0.15 |

The first pair met a busy host. The newer build has a fresh profile and the older a stale one, which may explain all of the difference in processor time. All eight nodes owned in both.
