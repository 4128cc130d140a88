# Finding all of a transaction's missing pages in one run

Kind: decision. Area: storage. Status: current.

## The problem

A run stopped at its first miss, fetched that page and began again. An invoice touches three random leaves and a payment's side three or four,
so a cold one took that many round trips in a row, and ran that many times more. Three round trips have a p99 of 217 ms, and the budget is 250.

## Options

- **Work out the keys from the plan,** and walk the trees ourselves. We would have to encode and compare records as SQLite does, for each kind of statement.
- **After a miss, run each later statement alone.** That is a run for each statement, and it finds only one of the three leaves that a single `INSERT` lacks.
- **Give SQLite a stand-in for the missing page,** and let it go on. Chosen: it is 40 lines, and knows nothing about statements.

The stand-in is a leaf with one row of NULL, since SQLite calls an empty one corrupt. A lookup finds nothing there, an insert succeeds, and the run goes
on to its next miss. The run was doomed at the first, so nothing that it says is believed. It ends at the fifteenth further miss, at the first error, or when
it turns out to be a scan. Four cold lookups take one fetch, where they took four (`cargo test -p sql --test engine a_brief_run`).

## The rows behind an index

With [heaps](wide-tables-are-heaps.md), most rows are reached through an index. SQLite calls the file corrupt if an entry's row is missing, so the first stand-in for a table's leaf ended the run, and eight cold rows took eight fetches.

| A table's stand-in has | Result |
|---|---|
| Every rowid that its parent allows | Not built. Sparse keys would not fit. And an insert with its own key would clash, and a lookup of one would find NULLs that fail its checks, so month-end's scouting would end sooner |
| **The rowids in the last three index leaves that the run read, if its parent allows them** | Chosen. Eight rows take one fetch, whatever their keys |

A run that missed the neighbour of a page that it had just read was also taken for a scan. But a split reads both neighbours. One insert into two full indexes fetched 96 pages in 5 fetches, and now at most 14 in 2.
A short run now counts as a scan only after three siblings in a row. Until then it gets a stand-in, and two pages ahead. To guess little in a transaction's first six misses instead would cost every cold scan six round trips, and this costs it one.

Those counts are from `the_rows_behind_an_index_are_fetched_together_whatever_their_keys` and `a_split_is_not_taken_for_a_scan`. We have no figure for these two changes alone under `scale billing`.
One was written here, 2.07 fetches against 1.84, and it was false: the second program had not been rebuilt, so both runs were of the same one. That gap is the noise between two runs.

## A long scan of an index

Timing heaps on queries that we had not tuned to found a cliff. A run that had missed twelve times fetched the 4 MB around each further miss. In a table larger than memory, those were gone before they were used.
That had always been so for a secondary index, and a heap made it so for `ORDER BY id`.

- If the last two entries of an index's leaf led to pages that the run has just read, it now fetches the leaves of all the other entries together. It finds them from the table's root, which is the oldest interior page that leads to the missing one.
- If the disk has a page, its neighbourhood is fetched only at every sixteenth miss there, which is about when that has been paid for.

One run each on a busy machine, with development builds, on 500,000 rows of 600 bytes with a uuid key, `--memory 256MiB`, and the kernel's cache kept empty. Each includes a round trip to the bucket.

| Query | db2d051f, clustered | A heap | With both changes |
|---|---|---|---|
| 100 rows in the key's order | 68 ms | 82 ms | 84 ms |
| 1,000 | 38 ms | 8.8 s | 181 ms |
| 20,000 | 188 ms | Over 40 s | **2.1 s** |
| About 1,000 by a secondary index | 16.7 s | 14.7 s | 131 ms |

A long range of a heap's key still takes a read for each row, where a clustered table takes one for five.
A profile of 20,000 rows gave 45 µs of processor time for each: 28% in the thread that reads the disk, 30% in SQLite's, and most of the rest in inflating and caching pages.
Reading the next 64 records while the last were inflated (6aea4c5a) took 1.04 to 1.22 s, against 0.90 to 1.37 s, at a load average of 90. So it was taken out.

## What must not see a stand-in

- **Anything that is kept.** Scouting begins only once SQLite has loaded the schema, and a definition ends a doomed run. Looking at this showed an older hole:
  SQLite ignores an error while it reads its estimates, so a miss there would have left a connection planning without them. Such a connection now forgets its schema.
- **Code that is sure of a row.** Drawing from a sequence asserts that its counter was found. Reading the code for assertions found that one, and the test now has 400 sequences.
- **A statement without a budget,** which false rows could keep running for ever. Long runs wait for each page instead.

## Limits

A page whose key comes from a missing row needs a second wave: the row behind an index entry, or the old entry of an indexed column. So does each level of a tree.
