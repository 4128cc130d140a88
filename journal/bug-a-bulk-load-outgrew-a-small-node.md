# A bulk load outgrew a small node

Kind: bug. Area: storage. Status: fixed.

**How it showed.** We promise that a node stays within `--memory` and a quarter. Four COPYs at once took one of 256 MiB to 406.

**The causes.** We compared resident memory with the node's ledger under nine kinds of load.

| What was held | Now |
|---|---|
| Two pools of 192 MiB, and 128 for prepared statements, however small the node | Under 512 MiB each pool has three eighths of the node, and prepared statements a quarter. Plans follow the pool, and so do the slices of a COPY |
| A commit's delta, which copied every page that it had written, and was charged to nobody | One that will be staged leaves those pages out, since its image has them (`Difference` in `pages/src/delta.rs`) |
| A commit's pages, from its run until its snapshot. It may overfill the share for changes by any amount, and the next run could be as large | What overfills stays charged to its tenant. Its answer waits for the snapshot, for 3 s at most, so that its client's next statement finds room |
| A dozen page objects of 8 MiB for each load and snapshot, while they were packed and sent | Under 1 GiB, an object is 1/128 of the node's memory |

Peak resident MiB, of development builds on a crowded machine, one run each:

| Load | 256 MiB before, of 320 | 256 MiB now | 192 MiB, of 240 | 512 MiB, of 640 |
|---|---:|---:|---:|---:|
| One large INSERT after another | 232 | 167 | 137 | 272 |
| Four COPYs at once | 406 | 269 | 219 | 424 |
| Large INSERTs into four databases | 320 | 205 | 182 | 431 |
| COPYs, large INSERTs and batches together | 445 | 291 | 228 | 447 |

An idle node takes 47 MiB, so a `--memory` under 192 MiB gets the pools of that size, and [is not kept to](bug-a-tiny-node-outgrows-its-memory.md).

**Cost.** A node under 512 MiB refuses with 53200 some statements that it used to take. At 256 MiB, a transaction may write about 55 MiB, where it could write 110, and one statement may hold 48.
A lone COPY may still be of any size. A node under 1 GiB sends more and smaller objects for a load.

**Tests.** `large_statements_do_not_outgrow_a_small_node`, `bulk_loads_do_not_outgrow_a_small_node` and `a_large_write_is_not_copied_on_its_way_to_the_bucket`.
