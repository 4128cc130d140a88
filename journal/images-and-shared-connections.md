# Images, and connections that belong to no database

Kind: decision. Area: storage. Status: current.

## The problem

An owner releases a shard's lock before its commit is durable, so it keeps every unsettled version:
about 2,000 on a shard doing 10,000 transactions a second. Any of them may be read, forked or
rewound to. A node also has 5,000 shards, too many for a SQLite connection each with its own parsed
schema and prepared statements.

## What was built

A version is an immutable `Image`: a snapshot and a persistent trie of dirty pages. A connection is
lent an image for one transaction.

- **The header's two counters are not stored.** SQLite trusts its page cache while the change counter
  is the same, and its schema while the cookie is. Both repeat after a rewind and differ between
  shards with equal schemas, which is wrong in both directions. The VFS makes them up for each
  connection, from the image's generation and from the schema fingerprint. As a side effect a commit
  that changes nothing has an empty delta, and an update of one byte has one of 23 bytes.
- **The header is kept apart from page 1**, so it is at hand after recovery without any read, and a
  growing file does not dirty a page.
- **A page is written whenever it enters the file.** SQLite skips pages that it allocates and frees
  in one transaction. Filling those with zeros means that DROP DATABASE and shrinking need no
  tombstones in deltas, tries or snapshots.
- **A patch carries the checksum of the page that it should produce.** Recovery patches pages that it
  has not fetched, and the check then happens at the first read.
- **Temporary files go through the VFS**, which caps them. `temp_store = MEMORY` has no cap.

## Measurements

    cargo run --release -p pages --example hot_path

Microseconds a transaction, measured on one thread of a shared 32-core machine with a load average
of 30 to 70. Repeats differ by 20% or more. The write touches three tables and two indexes, and includes
taking the delta and freeing the old version. "Plain" is in-memory SQLite with a connection for each
database and no delta.

| | plain | images | delta |
|---|---|---|---|
| Read, one database of 30 MB | 2.3 | 2.9 | |
| Write, one database of 30 MB | 9.9 | 19.6 | 1,710 B |
| Read, 200 databases of 1 MB | 5.8 | 5.9 | |
| Write, 200 databases of 1 MB | 16.4 | 24.7 | 1,170 B |

The hope was a few microseconds over plain SQLite. Reads meet it; writes cost 8 to 10. The profile
has no single cause: copying pages, comparing them, the allocator, and SQLite emptying its page cache
when the shard changes. With eight threads, two runs gave 31 and 38 for the last row, and no lock
appeared at the top of the profile. Replaying a delta on a cold shard takes 4.4 us.

Variants, each a one-line change. The best of three runs, in the order of the rows above:

| Variant | Times | Verdict |
|---|---|---|
| As built: 8-way trie, pages lent to SQLite in place | 3.1, 20.0, 5.7, 22.5 | |
| Pages copied (`mmap_size = 0`) | 3.5, 21.5, 6.8, 24.2 | Lending is a little better everywhere. Kept |
| 32-way trie | 3.2, 25.3, 5.1, 25.4 | Copying a node touches 32 reference counts |
| 4-way trie | 3.5, 20.5, 5.6, 22.2 | No different from 8 |
| `cache_size = 200` | 3.0, 21.7, 5.4, 25.2 | Expected to make emptying the cache cheaper. It did not show |

**Rebasing** 2,001 versions on a new snapshot takes 994 ms if each trie is pruned alone, and 22 ms when
`Published` remembers what became of each node. The shard's lock is held meanwhile, so only the second
is usable.

SQLite's page cache takes a process-wide mutex for a statistic on every page that it allocates,
separately from the better-known memory statistics. `.cargo/config.toml` compiles both out. This one
was a precaution; its effect was not measured.
