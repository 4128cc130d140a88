# A COPY of scattered keys outgrows its node

Kind: bug. Area: storage. Status: open.

**How it showed.** A table with a unique index got one lone COPY after another, each of 40,000 random keys of 704 bytes. From the second or third on, each [moves the table](bug-lone-copy-outgrew-a-small-node.md).
They commit, and no row is wrong. But a node of 256 MiB, which may take 320, took 361. With a reader, writers and kills beside it, one took 446 and another 485. The ledger stood still while resident memory grew.

**One cause.** When SQLite balances a tree, it writes many pages just as they were. `Writes::rewritten`, in `pages/src/vfs/file.rs`, kept each of those until the commit, and nobody was charged.
A run that has spilled never looks at them, and they can come to the whole index.

**The fix.** Each spill lets them go, which costs nothing. These are peak MiB after six such COPYs, in one run each of development builds:

| Node, and the bucket's latency | Allowed | Before | After |
|---|---:|---:|---:|
| 192 MiB, 1 to 2 ms | 240 | 294 | 238 |
| 256 MiB, 1 to 2 ms | 320 | 361 | 268 |
| 256 MiB, the usual | 320 | 422 | **341** |

The run that took 446 then took 294.

**The other cause.** We counted the live heap. It stayed under 120 MiB while 270 were resident, and 55 of those went when a thread had been idle for ten seconds and ended.
When a thread frees a block in a page that it once filled, mimalloc gives it that page back, without limit. What other threads then free there is neither used nor released until that thread
allocates again. A COPY that is run three times, each on whichever thread is free, left such pages behind with each.

**Its fix.** A node under 4 GiB lets a thread take back only a few pages of each size (`MIMALLOC_PAGE_MAX_RECLAIM`, in `bucketbound/src/allocator.rs`). The node of 256 MiB, which had taken 321 to 338 in three runs,
took 271 to 278 in three. With a reader, a writer and three kills beside the loads, the most was 305. Forbidding it altogether was no better. [A smaller node still misses](bug-a-tiny-node-outgrows-its-memory.md).

**The 40001.** The second or third COPY also got 40001, or 53200, with no fault. A run keeps the version that it began from. Its own spills bring on a snapshot, and from then on it pays for that version's
changes, which the COPY before it had left. With what the run itself held, that was more than its database's share, so it lost its version or a spill was refused.

**Its fix.** A run that will spill first waits for a snapshot, if its database's changes come to over an eighth of the pool (`Writer::await_light_tip`). None of 18 such COPYs was then refused, where about one in four had been.
Going on to the next way would have been simpler, but that copies a whole table for no need.

**Cost.** Such a COPY or index keeps its database's writers out for up to 3 s more. An eighth of the pool is 12 MiB on a node of 256 MiB, and 170 on one of 4 GiB. If the snapshot takes longer, the run goes ahead and may be refused as before.
We did not measure what the allocator's setting costs in processor time. Nodes of 4 GiB or more do not have it.

**The tests** are in `operations/memory.rs`, and `./test long` runs them: `a_copy_that_spills_lets_go_of_the_pages_that_it_left_unchanged`, `a_copy_that_spills_is_not_refused_for_the_changes_before_it`,
and `loads_of_scattered_keys_do_not_outgrow_a_small_node`. Without its fix, that last one failed in only one run of four, on a crowded machine.

**The attack on that wait.** We stopped a database's snapshots, and built an index on it. A timeout or a cancel was answered at once, and freed the lock. A writer behind the whole wait took 3.6 s, of the 4 that it may.
When the owner got SIGTERM meanwhile, the index was built. When it was killed, the client got 40003 and the index was absent. No row was lost.
