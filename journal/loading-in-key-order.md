# A load writes each page once, and a batch fetches its pages together

Kind: decision. Area: storage. Status: current.

A table with a random unique key loaded at 2.7 MB/s and uploaded 16 bytes a byte. Beyond the caches it fell to 0.24 MB/s, a page at a time.

## One COPY into an empty table

Its rows go in under a second name for the table, which has no indexes, and `REINDEX` then sorts each index. If the first 32 rows are not in the order of the primary key, SQLite sorts the rows too.
No root page moves, so the database still shares its plans. A load that finds no room for its sorts runs again the old way. See `sql/src/run/load.rs`.

A duplicate in a secondary index is found last, so unlike in PostgreSQL, another mistake later in the file is reported first. We thought that finding its line would mean loading it all again the slow way.
It takes only reading the staged rows once more, and comparing each with the one key. Defaults are not worked out again, so a key that has one gets no line.

We expected a COPY that fits in memory to be quicker without staging. It was slower, at 7.7 MB/s against 12.1, because each key sends a page through SQLite's small cache. So such a COPY is now staged from 64 MiB of fields.

## Batches

After four waits, a long INSERT or COPY holds its rows back and looks up where they will go. A read that would wait then fails with an error that SQLite does not roll back for, and the pages are fetched 512 requests at a time.
Stand-in pages, which brief runs use, would have stayed in the cache of a transaction that goes on.

Our first version fetched only each key's leaf, and did not finish 1 MB in 25 s on a node of 256 MiB. A freshly built leaf is full, so each insert also reads two neighbours. Those are now fetched too. UPDATE, DELETE and upserts that update do not look ahead.

## Figures

One run of `scale keys --size 500MB --batches 2`, a `quick` build, rows of 250 bytes, and a bucket of 20 to 80 ms. The load average was 80 on 32 cores, and a long statement's thread has a low priority.

| | Measured | Goal |
|---|---:|---:|
| One COPY, through its commit | **15 MB/s** | 40 |
| Uploaded for each of its bytes | 2.4 | 3 |
| Batches of 10 MB on an emptied node, with 32 MB of disk cache | 3.1 MB/s | 3 |
| Uploaded for each of their bytes | 8.4 | |

That index fits in memory once it has been fetched. One that is far larger than a batch was not measured, and must be slower, since each row then rewrites up to 12 KB.
With a uuid as the primary key, rows of 120 bytes and a node of 1 GiB, a slightly earlier build did 0.2 MB/s. Its thread waited for a processor for two thirds of one such run.

Of a COPY of such short rows, about a third went to staging, a third to inserting and a quarter to sorting, one after another.

## Side by side

At 40 MB/s a row of 250 bytes has 6.2 µs. A load has three stages that cannot overlap, and on this busy machine their one thread took:

| Stage | µs for each row | It also waited |
|---|---|---|
| Reading the file, and setting it aside | About 1.8 on serving threads, uploads included | For each slice of 32 MB to commit |
| Inserting | 2.5 | Hardly |
| Sorting and writing the index; dropping the staged rows | 1.9 | For a third of the time, and then for most of it, to fetch pages that had left memory |

So even with no waits that machine and build reach about 40 MB/s at best. With compressing, hashing and the local bucket it is some 14 µs in all, which takes more than two cores. We took out the waits:

1. **Slices of 8 MB, with six on their way** while the next is read. They are launched as plain requests are. Those had always been small, and went to a peer in one uncounted frame, so a large one now goes in pieces.
2. **A long scan asks for its next pages** once it has read a quarter of the last: `pages/src/streak.rs`. Its thread was then running or ready to run for about 90% of the index's time, and 65% before.

| `scale keys`, `quick` builds, everything on two shared cores | MB/s |
|---|---|
| 300 MB, before | 17.6, 18.7, 20.0 |
| The same with the first change, in turn with those | 21.4, 18.6, 25.0 |
| 700 MB with the first | 20.5. Batches did 2.6, and uploaded 10.1 bytes a byte |
| 400 MB and `--memory 2GiB` with both, when each stage took up to twice the processor time | 15.2. Batches did 3.1, and uploaded 6.6 |

**These runs were bound by their two cores, so they show neither the gain nor the goal.** All uploaded 2.38 bytes a byte.

Not built: decoding on a second thread, since a statement's account belongs to one; and leaving a tenth of each new leaf free, which would spare a batch its splits. SQLite has no setting for that.
