# A COPY of scattered keys outgrows its node

**This is partly open.**

**How it showed.** A table with a unique index got one lone COPY after another, each of 40,000 random keys of 704 bytes. From the second or third on, each [moves the table](bug-lone-copy-outgrew-a-small-node.md).
They commit, and no row is wrong. But a node of 256 MiB, which may take 320, took 361. With a reader, writers and kills beside it, one took 446 and another 485. The ledger stood still while resident memory grew.

**One cause.** When SQLite balances a tree, it writes many pages just as they were. `Writes::rewritten`, in `pages/src/vfs/file.rs`, kept each of those until the commit, and nobody was charged.
A run that has spilled never looks at them, and they can come to the whole index.

**The fix.** Each spill lets them go, which costs nothing. These are peak MiB after six such COPYs, in one run each of development builds:

| Node, and the bucket's latency | Allowed | Before | Now |
|---|---:|---:|---:|
| 192 MiB, 1 to 2 ms | 240 | 294 | 238 |
| 256 MiB, 1 to 2 ms | 320 | 361 | 268 |
| 256 MiB, the usual | 320 | 422 | **341** |

The run that took 446 now takes 294.

**Still open.** Something else is held while the bucket is slower, and we have not found what.

**Also seen.** In four runs of four, the second COPY got 40001 within two seconds and with no fault. The later ones committed.

**The tests.** `a_copy_that_spills_lets_go_of_the_pages_that_it_left_unchanged` and `known_bug_loads_of_scattered_keys_outgrow_a_small_node`, in `operations/memory.rs`.
