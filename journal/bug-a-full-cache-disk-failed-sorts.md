# A full cache disk failed sorts, and a hung one stopped writers

Kind: bug. Area: storage. Status: fixed.

Found by an independent test of db2d051f, run by a model. On a full disk, a sorted cursor, `COPY TO` and `CREATE INDEX` failed for as long as it stayed full, though a node with no disk ran them.
On a hung one, `CREATE INDEX` kept its database's lock for ever.

**Cause.** A temporary file fell back to memory only if it could not be made, and an empty file can be made on a full disk. Its reads and writes were on the statement's own thread.

| Option | Result |
|---|---|
| Run the statement again without the disk | A cursor has sent rows by then, and it does nothing for a hang |
| Move the file to memory at the first error | That needs the disk to give back what it has, and a sort of gigabytes would then fail for one bad moment |
| **Each block stays in memory until another thread has written it** | Chosen. It goes in batches of 256 KiB, and each further batch tries the disk again |

A file under one batch now never touches the disk. Blocks in memory count as they do on a node that has none.

A statement waits 3 s for a batch, where a page's read waits 0.3 s. A busy kernel holds writers back for longer than that, and a large sort that gave up on its disk would run out of memory.
While one such write is overdue, no sort begins another, so a hung disk holds few threads.

**What is left.** Blocks that the disk took and then lost cannot be had again. That statement gets 40001, where it got 53100, and its retry does without the disk.

**Test.** `sorts_do_without_a_cache_disk_that_fails_or_hangs`.
