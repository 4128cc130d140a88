# The busiest database arrived without the pages that it was changing

Kind: bug. Area: ownership. Status: fixed.

**Found by** a run of 64 nodes over 200 GB at 60,000 tx/s. Both of its spikes, of 1.6 s and 4 s, were handovers of the busiest database. In its first second the taker had 1,900 to 2,500 waits for pages, though it had fetched a working set.

**The causes,** which we found by reading the code.

| What happened | Now |
|---|---|
| The working set lists stored pages. But the pages in use are those being changed, and the last snapshot gives them new places. Above 512 KiB they leave the manifest, and the taker never fetched them | The giver names them (`ExpectNow`, format 15). The taker fetches them while the lease is stored, in a few requests, and opens the shard when they are there or after 200 ms |
| A last snapshot that spilled also compacted, and sent objects of 8 MiB behind all other snapshots | It compacts nothing, and sends objects of 1 MiB side by side, ahead of them |
| The list had every leaf in memory, though those of a large table that is read at random take a request each and are not read again | Where under a quarter of a page's leaves are in memory they come last, and only 512 in all |
| A taker whose reads were queueing fetched nothing, and said that it was warm | It leaves out only sets of up to 1,024 pages |
| A giver went ahead after three rounds, warm or not | A move that can wait is put off for 10 s if over 8,192 pages have not arrived, twice at most |

We first put a move off from 1,024 pages. A stalling node then kept 83 groups of 8 MB for over 20 s, because their taker was too small to fetch them all in time.

**The test.** In `a_busy_database_arrives_with_the_pages_that_it_is_changing`, 3,000 writes a second land all over 2,000 pages while their node leaves. In ten seeds the move takes 39 to 46 reads of pages, and the longest write 360 to 520 ms. Without the last snapshot's pages, one seed took 376 reads and 560 ms, for 44 and 472. At 1,000 writes a second the test passed without the fix, so its first version showed nothing.
`a_table_in_use_is_listed_whole_and_rows_that_were_read_at_random_are_not` has the list. The put-off has no test of its own, and the other changes were not measured apart, nor on many machines.

**Cost.** A shard whose last snapshot spills is stopped for one more round trip, in place of several for each write. A late owner may keep a busy group for 20 s longer.

**What is left.** A write that meets the move of such a database still takes more than 250 ms, since the last commits, the pages, the manifest, the lease and the taker's reads come one after another. To shorten that, the taker would have to replay the last changes from the lease.
In one of those two handovers the writes went on queueing for the lock for a second after the misses had ended. We suspect the lane, which puts its whole backlog into the lock's queue while a payment holds it, where they can no longer be merged. We have not reproduced that.
