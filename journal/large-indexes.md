# Building an index that is larger than memory

Kind: decision. Area: storage. Status: current.

## The problem

A transaction may write 256 MiB, and its sorts were kept in memory. An index of two columns on 20 million rows is over both limits, and the busiest merchant has five
times as many rows. A backfill can be cut into batches, but `CREATE INDEX` cannot, so a large table could never get a new index.

## Options

Only the last was built. The others fell on paper.

| Way | Why not |
|---|---|
| Raise the limit with `--memory` | The pages, the delta and the upload are three copies, and a successor loads them all before it serves |
| Dirty pages that live in uploaded objects | Every reader of an image learns a third kind of page, recovery must become lazy, and collection must know about it |
| Commit by publishing a snapshot | A deposed owner's manifest can land after its successor has chosen an older one. Only the log is fenced |
| Fill the index in batches, while writers go on | It is the only way that lets writers go on. But each batch dirties leaves all over the index, so 20 million rows would upload some 80 GB |
| **Commit the new pages as they are made, before anything leads to them** | Chosen |

A new tree's pages were free, or lay beyond the end of the file. So each 8 MB of them can be an ordinary version that differs from the last only in bytes that nobody reads.
Staging, backpressure, snapshots, recovery and collection then treat them like any load, and no format or rule of the protocol changed. SQLite believes the length in its header,
so the pages of a build that failed are invisible, and the next write cuts them off. `pages/src/vfs/spill.rs` has it.

The sort goes to a file without a name in `--cache-dir`. We trust nothing on that disk, and a damaged sort would be a wrong index, so each block's checksum stays in memory.

## The price

- **The database's writers wait** for the whole build, and are refused with 40001. PostgreSQL stops only that table's, and none with `CONCURRENTLY`, which here is no different. Readers go on.
- It applies to a transaction of nothing but `CREATE INDEX` and `ALTER TABLE`, sent whole, in a database over 32 MiB. Pages that are changed in place, or that the same transaction freed, still count towards the 256 MiB.
- Such a transaction takes the lock without a rehearsal, so a slow one holds it until its `statement_timeout`.
- The simulator has one thread, so it never takes this path. `cargo test -p pages --test spill` and real processes do.

[runs-at-scale.md](runs-at-scale.md#one-very-large-database) has the figures.

## What we got wrong

- **COMMIT repeats the steps that were rolled back to a savepoint,** and then starts over from the version that it began with. If a repeat had spilled, the commit's delta came from the wrong version,
  which ended the node or damaged the log. Someone who was [attacking the core](attacking-the-core.md) found that within twenty minutes. Such a transaction no longer spills.
- **The scan was the slow part, and not the sort.** With a disk that holds a part of the table, it read 8 MB a round trip: 45 MB/s on nodes of 512 MiB. Read-ahead may now reach 32 MB, and on nodes of 2 GiB
  2 GB took 13.5 s. Those are single runs on a busy machine, and differ in memory as well.
