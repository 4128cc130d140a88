# What the fixes since a3d88760 cost

Kind: check. Area: speed. Status: done.

We ran `bench --nodes 8 --rate 60000 --duration 15s --warm-up 3s --patience 2s` three times on each release build, alternately, on a quiet machine with 32 cores of an AMD EPYC and 128 GiB. Every run's books were right.

| | a3d88760 | a6e8e079 |
|---|---|---|
| A node's processor time for each transaction, in µs | 178, 168, 174 | 194, 191, 194 |
| A payment's p99, in ms | 159.9, 157.3, 159.4 | 160.3, 158.5, 159.9 |
| The bucket's cost for a million transactions | $0.086 | $0.086 |

So a transaction takes 11% more of a processor. We did not measure which fix costs what. Two suspects are the [options that SQLite is no longer built with](bug-a-join-killed-its-node.md),
and the recorded profile, which does not know the functions that have changed since. `./optimize` has not been run again.
