# Bulk loads held copies of their rows that nothing counted

Kind: bug. Area: storage. Status: fixed.

**Found by** `bulk_loads_do_not_outgrow_a_small_node`, in a whole run of the tests on a host whose load was over 100. A node of 256 MiB took 337, of 320. Its usual peaks were 284 to 313.

**Our wrong guess** was a regression. e8630075 took as much as main did, under the same four COPYs: 283 and 293, against 277 and 281. Nor did the allocator's settings matter: collecting fifty times as often gave 275 and 279, and reclaiming no pages 276 and 292.

**The causes.** We sampled the live heap by call stack, and set it beside the node's ledger.

| What was held | MiB | Now |
|---|---:|---|
| Each slice of a COPY is kept for another try, and its first try has a copy. Only one was counted, and the copies pile up when the owner is short of processor time | 24, of up to 32 | Both count. Once a quarter of the pool is in use, each COPY keeps only two slices on their way |
| SQLite's cache of pages, 2 MiB for each worker and schema. It was counted, but against a reserve of 85 MiB of which the program's code takes 64 | 25 to 31 | A node under 1 GiB empties it after a long run |
| Objects waiting for a slow disk. We did not catch these at a peak | Up to 16 | Up to 8 on a node of 256 MiB |

With four COPYs of 90 MB through psql, and eight threads, six runs of development builds took 258 to 291 MiB before, and six took 239 to 254 after. The changes were not measured apart. The 337 did not recur in either.

**Cost.** COPYs that run side by side on a small node have less on its way. Beside each other on a crowded machine, two runs took 21 and 22 s before, and two 20 and 26 s after. A COPY also slows down while others' requests fill a quarter of the pool. One that is alone is unchanged.

**The test** is the one that failed, which is unchanged.
