# What the fixes of format 15 cost the month-end

Kind: check. Area: speed. Status: done.

Release builds of e8630075 and 8ff18386 ran in turn, three times each, on one machine of 32 cores that ran nothing else. Each used the compiler profile in its own tree, and the later one's was not recorded again.

```sh
bucketbound bench --nodes 8 --rate 60000,120000 --duration 12s --warm-up 3s --patience 2s
```

| | e8630075 | 8ff18386 |
|---|---|---|
| Payments' p99 at 60,000 tx/s | 157, 159, 156 ms | 158, 157, 157 ms |
| Processor time for a transaction there | 182, 186, 182 µs | 195, 201, 188 µs |
| Payments' p99 at 120,000 | 184, 189, 185 ms | **221, 199,** 182 ms |
| Processor time there | 162, 166, 162 µs | 165, 164, 165 µs |
| Time that the processors waited for their host | 1, 14, 7 s | 44, 66, 2 s |

Every answer was right, and `demo` balanced its books, in all six runs. The two worse runs are those in which the host withheld most. So these runs show no cost in latency that the host does not explain, and 3 to 8% of processor time at the lower rate, which was not traced.

This load draws no serial ids, has no row security and no standby. What those fixes cost is in their own entries, and was not timed on a quiet machine.
