# Cold transactions together held any amount of pages

Kind: bug. Area: storage. Status: fixed.

**How it showed.** A node of 256 MiB started cold, and 400 databases were each sent one UPDATE of a tenth of their rows. It peaked at 411 and 446 MiB in two runs, where 320 are allowed, while its ledger said 120.

**Cause.** A transaction holds the pages that it has missed, so that its next attempt gets further. Each could hold 20 MiB, and only the guesses among those pages had a bound for the whole node.

**Fix.** Transactions that have missed more than a dozen times share one allowance: a quarter of the cache, and at least 20 MiB. One that finds no room lets go of its pages and waits for a thread, as it would have after two dozen misses.
The same load then peaked at 297 and 323 MiB. These were development builds on a crowded machine.

**Cost.** When many large transactions are cold at once, some need a thread that would have done without.

## The rest of a cold node's memory

With that fix, one node with an eighth of the cold month-end load still peaked at 360 MiB. A sampling heap profile of such a node at 381 MiB found 168 in use, and 43 of code.

| What | How much | Now |
|---|---|---|
| Buffers of the HTTP client. A connection keeps 400 KB once it has carried a large read, and fetching ahead went round hundreds of them | 44 to 56 MiB | Reads of over 128 KiB have connections of their own |
| Compaction. Each of 32 snapshots could read four objects and have eight on their way out | Bursts of 65 MiB | All share half as much as the cache, and at least 32 MiB. With no room, a snapshot leaves compaction to a later one, unless it is overdue |
| Freed blocks. The allocator cuts those of 64 to 512 KiB from pages of 4 MiB, for each thread and size, and our workers kept 5 MiB each | 30 to 40 MiB | Under 1 GiB, each such block has a page to itself, and workers keep little |
| The pages that a few lookups hold between their attempts | Unbounded | They share an eighth of the cache. Beyond it they rely on the cache itself |

Side by side at 1,500 tx/s, the old node then peaked at 329 MiB and the new at 250. Offered five times what it could serve, the new one took 278. Two nodes under `bench --cold` took 256 and 277.
These were development builds on a crowded machine, with 1.5 million customers. The full size has not been run again.
A node of 512 MiB that created 20,000 databases took 484, where it once took 730. Under `chaos --hostile 4` without the scene `backlog`, one took 659 of the 1,024 allowed.

**Cost.** A node under 1 GiB faults more pages in, which we could not tell from the noise. A node may have a few dozen more connections while it fetches ahead. A small node that writes hard keeps more dead pages in the bucket.

**Left.** Loading those customers took the same nodes to 407 MiB, which was [another bug](bug-a-bulk-load-outgrew-a-small-node.md).
The replay of loads that no snapshot has covered is bounded only by what the dead node could hold.

**Tests.** `many_cold_runs_together_are_told_so_long_before_each_is_full`, `cold_lookups_together_hold_a_bounded_amount`, `large_reads_leave_the_buffers_of_other_connections_small`,
`snapshots_together_compact_no_more_than_the_node_has_room_for` and `a_tight_heap_gives_back_a_large_block_whose_neighbours_stay`.
