# Spare root pages, in place of auto-vacuum

Kind: decision. Area: storage. Status: current.

## The problem

Databases share prepared statements only if their tables have the same root pages, and SQLite's auto-vacuum mode
[gave us that](plans-by-schema.md#two-keys). It also keeps a *pointer map*, which names every page's parent. Splitting an interior page
gives hundreds of children a new parent, and their map entries lie all over the file. In a database larger than the cache they were
fetched one at a time, under the lock, and all its writers stopped for 2-4 s. Without auto-vacuum the same load had no gaps, and 40% more inserts.

## Options

Only the last was built. The others fell on paper.

| Way to fix the roots | Why not |
|---|---|
| Do without | One migration over 40,000 databases leaves thousands of schemas, and a thread keeps connections for 128 |
| Keep the maps, and hold them in memory | They are 0.12% of the file, so 135 MB for the busiest merchant, which a takeover must fetch before its first split |
| Empty spare tables, one dropped before each `CREATE` | Each is a row of the schema and a page in every manifest |
| Rows with one overflow page, one freed before each `CREATE` | SQLite takes the lowest page on the free list's first trunk, which after a `DROP` depends on the data |
| **Holes in the file, which we put on the free list ourselves** | Chosen |

A new file sets 256 pages aside, and its header says which are left. Before each `CREATE` we commit to the private image, make the next one
a free-list trunk with no leaves, and begin again. SQLite's next allocation must take it, whatever else is free. Until then the pages are in no
delta, snapshot or cache, so a database of a dozen pages still costs a dozen. `pages/src/spare.rs` is 60 lines.

## What holds it

`cargo test -p sql --test engine caches`: a small and a large database still agree on their fingerprint after a migration, and 600 inserts
that split a cold index's interior pages stop for at most twelve fetches.

## Limits

- The 257th table or index in a database's life gets an ordinary page. It works as before, but may then need a connection of its own.
  Changing a column's type rebuilds a table and its indexes, and each counts. The roots of dropped trees are not recycled.
- An exported file has up to a megabyte of free pages.
