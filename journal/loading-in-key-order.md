# A load writes each page once, and a batch fetches its pages together

Kind: decision. Area: storage. Status: current.

A table with a random unique key loaded at 2.7 MB/s and uploaded 16 bytes a byte. Beyond the caches it fell to 0.24 MB/s, a page at a time.

## One COPY into an empty table

Its rows go in under a second name for the table, which has no indexes, and `REINDEX` then sorts each index. If the first 32 rows are not in the order of the primary key, SQLite sorts the rows too.
No root page moves, so the database still shares its plans. A load that finds no room for its sorts runs again the old way. See `sql/src/run/load.rs`.

Two things differ from PostgreSQL. A duplicate in a secondary index is found last, so another mistake later in the file is reported first, and the error names no line. Finding the line would mean loading it all again the slow way.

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

Of a COPY of such short rows, about a third went to staging, a third to inserting and a quarter to sorting, one after another. Reading the next slice while the last commits is the next step, and then decoding on a second thread.
