# The first whole version

Kind: decision. Area: speed. Status: current.

`first-version` is commit `ba52c81`. Later versions are measured against it:

```sh
git worktree add ../first-version ba52c81 && (cd ../first-version && cargo build --release)
bucketbound suite --baseline ../first-version/target/release/bucketbound
```

It was built for the final load from the start, so it is no straw man: it already has roll-ups,
deletion, shared SQLite connections and encrypted peer traffic.

## Its figures (measured)

8 nodes, 40,000 databases, a bucket at 20-80 ms, with the bucket and the generator on the same
32-core AMD EPYC virtual machine, which ran nothing else. Three runs; every answer was right.

```sh
bucketbound bench --nodes 8 --rate 60000,120000,140000,200000 --duration 8s --warm-up 2s --patience 1s
```

| Offered | Committed | Writes, p50 / p99 | Payments, p50 / p99 | Node CPU per transaction |
|---|---|---|---|---|
| 60,000 | 59,961-60,030 | 73 / 161 ms | 141 / 176 ms | 285-288 µs |
| 120,000 | 114,986-119,848 | p99 182, 224, 1,043 ms | p99 198, 262, 1,174 ms | 200-205 µs |
| 200,000 | 126,335-136,424 | over 1 s | over 1 s | 179-192 µs |

Eight seconds is too short to include snapshots. The first runs of all, a few commits earlier and on
a busy machine:

| Command | Result |
|---|---|
| `bench --nodes 3 --merchants 2000 --rate 5000 --duration 15s --warm-up 3s` | 4,998 tx/s; p99 157 ms, and 183 ms for payments |
| `bench --nodes 3 --merchants 1 --mix 0/100/0 --rate 2000 --duration 8s --warm-up 2s` | 2,016 writes a second on one database; p99 95 ms |

## Its faults

Bugs were found in it afterwards, and are in [bugs-found.md](bugs-found.md). Use it as a yardstick
only. In its one full run of `./test`, everything passed but a test whose set-up was wrong, which
is listed there too, and which stopped the run before the steps with real drivers and versitygw.
