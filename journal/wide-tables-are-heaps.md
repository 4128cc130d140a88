# A wide table with a random key is a heap

Kind: decision. Area: storage. Status: current.

## The problem

Month-end has small rows and rising integer keys. Real billing tables have uuid keys and wide rows. Such a table was `WITHOUT ROWID`, and SQLite then puts whole rows into interior pages.
With rows of 650 bytes, a page has five children, and about a fifth of the table is interior. The cache assumes 1%. So beyond memory each lookup missed at several levels, one after another.

`scale billing` is that load: databases of 40 MB, with 40,000 invoices, three more indexes, and all rows equally busy. A quarter each of the transactions read an invoice with its customer, read a customer's last three, add one, and pay one.

## Options

| Option | Result |
|---|---|
| Larger pages, or long values in overflow pages | One page size serves the whole file, and every row would take a second read |
| Every table a heap, as in PostgreSQL | One integer key is the rowid already. Narrow tables, such as idempotency keys, would write one more tree for nothing |
| Choose by the rows' real width | A new table has none. And plans are shared by all databases with one catalog, which would then differ |
| Choose by a default such as `gen_random_uuid()` | Most applications make their own keys. And the depth comes from the width, not from the order |
| A rowid table with a `PRIMARY KEY` clause | SQLite names that index itself, so loads, moves, sizes, estimates and `EXPLAIN` would each need a case for it |
| **A rowid table, and the key as one of our own unique indexes, chosen from the definition** | Chosen. All of those treat it as any other index |

A wrong guess of "narrow" costs four levels, and one of "wide" costs one tree more, which is what PostgreSQL always pays. So one `text` column is enough to be wide.
A key that ends in a number, such as (invoice, line), keeps together rows that are read together, so it needs more evidence. A key of integers alone is never a heap, so month-end's tables are stored as before.

## What it gains

`scale billing --size 2GB --memories 256MiB --rates 400`, one run each of 30 s, with development builds on a busy machine. So trust the counts, and not the times. Figures are for one transaction.

| | Fetches in a row | Disk reads | KB from the device | KB uploaded | µs |
|---|---|---|---|---|---|
| db2d051f | 3.73 | 17.1 | 493 | 13.2 | 3,658 |
| Heaps | 2.07 | 3.7 | 108 | 6.0 | 1,551 |

With `--rates 200 --node-flags=--cache-size=400MB`, GETs fell from 9.0 to 0.67. The old build's audit timed out there, at a load average of 140.

[Stand-ins](scouting.md#the-rows-behind-an-index) and [single pages](reading-single-pages.md) follow from there.

**What it costs.** A scan in the order of the key now visits the table at random, [and beyond memory that shows](scouting.md#a-long-scan-of-an-index). An index no longer holds the key, so `SELECT id ... WHERE customer = ?` reads the rows. PostgreSQL has both costs too.

## The catalog

`Table::is_heap` is in the catalog, and so in the digest and the fingerprint. It needs the catalog's format 8. A catalog is written in the oldest format that holds it, so the encoding follows from the contents alone, and not from
when a node learnt of an upgrade. Only the choice for a new table asks for the cluster's format.

`VACUUM FULL` used to take no time. It now copies the tables whose layout would change, as an index is built, so at any size. We weighed converting only tables that are named, since an erasure runs it bare.
But people expect the bare form to rewrite everything, so the changelog and the erasure's steps say how to avoid that.

## Where it meets the rest

Outside indexes, a row is still named by its key, and the rowid is never read. So most features cannot tell.

| Feature | How | Test |
|---|---|---|
| Rights, row security, savepoints, cursors, stored code, partitions | By key, as before | All of `--test answers` passed with `BUCKETBOUND_ONLY_HEAPS=true`. Its written cases and generated statements always run both ways |
| Locks | By key | `the_rows_of_heaps_are_locked_as_in_postgres` |
| Failover, the past, copies | They see only pages | `the_promises_hold_in_storms_over_heaps`, and `storm_with_a_heap` with the mistakes `heap-key-is-not-unique` and `believe-stand-ins` |
| A concurrent index | Its entries end with the rowid, and its scan goes by that | `an_index_that_is_built_between_writes_is_like_its_table` |
| A lone COPY, and limits on memory | No sort of the rows. The key is built last, like the other indexes | `a_lone_copy_into_a_heap_builds_its_key_last_and_keeps_it_unique`, `vacuum_full_makes_a_heap_of_a_table_of_any_size` |
| `export` | It clusters the table, or other programs would see no primary key | `an_exported_file_does_not_show_the_layout` |
| A rolling upgrade | No heap before format 14 | `no_table_is_a_heap_until_the_upgrade_is_finished` |
| The two layouts | The same generated statements on both | `both_layouts_give_the_same_answers_and_keep_the_same_rows` |

## A wrong turn in the load

Its first loader sent 500 rows at a time to the small node. On db2d051f that took over four minutes and 13 GB of disk for 2 GB, since each batch changed pages all over each tree. It now loads with 4 GiB, and then restarts the node.
