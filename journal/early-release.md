# Releasing a lock at the prepare, not at the verdict

Kind: decision. Area: committing. Status: current.

**Problem.** A payment waits twice for the bucket. Holding its locks meanwhile is simple: nothing is ever built on an
undecided write, so nothing is rewound, and no record need say what follows what. Was the complexity needed?

We built both. `ea92885` holds each lock until the verdict, and `c31c990` takes that out again.

Measured on a 32-core AMD EPYC virtual machine running nothing else, one run each, in stages of 4-7 s:

    bucketbound bench --nodes 8 --merchants 5000 --rate 250,1000,4000 --duration 4s --warm-up 1s --patience 2s --binary HELD
    bucketbound bench --nodes 8 --merchants 5000 --fee --rate 50,200 --duration 5s --warm-up 1s --patience 2s --binary HELD

| Locks | Workload | Offered | Committed | p99 ms: reads / writes / payments |
|---|---|---:|---:|---|
| Held | Month-end | 250 | 242 | 107 / 151 / 165 |
| Held | Month-end | 1,000 | 970 | 135 / 348 / 412 |
| Held | Month-end | 4,000 | 2,800 | 1,630 / 3,211 / 3,088 |
| Released (`50c5ade`) | Month-end | 30,000 | 29,915 | 161 / 162 / 175 |
| Held | Fee row | 50 | 48 | 86 / 95 / 348 |
| Held | Fee row | 200 | 191 | 102 / 2,002 / 4,645 |
| Released (`50c5ade`, 40,000 merchants) | Fee row | 60,000 | 60,161 | 166 / 167 / 179 |

With held locks the limit of 250 ms is lost below 1,000 tx/s, and with the fee row at five payments a second. A shard
is locked for about 140 ms per payment, and its local writes queue behind that too.

**The price of releasing.** A read that lands on an undecided prepare waits for its verdict, so reads have a p99 of
160 ms and not 107. An abort rewinds whatever was built on it. And verdicts come to depend on each other, which
became a bottleneck of its own: see [chains-of-verdicts.md](chains-of-verdicts.md).
