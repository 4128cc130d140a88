# An index is built in short transactions, and SQLite's triggers watch its table

Kind: decision. Area: sql. Status: replaced.

The triggers and the last step remain. The rest is now [done on snapshots](sorting-an-index-on-a-snapshot.md).

## The problem

CREATE INDEX held its database's lock from start to end, even with CONCURRENTLY: 13.5 s for 8 million rows, and by estimate 18 minutes for the largest merchant.

## What was built

The client's node sends the statement again and again, and each *slice* is an ordinary transaction of about a megabyte of rows. All progress is in the database. So takeovers, rewinds and the simulator needed nothing new, and neither did the models.

1. Triggers of SQLite's own begin to note the old and new entry of each changed row.
2. Each slice sorts the next rows into a run.
3. The runs are merged into a tree, from front to back, and then deleted.
4. Noted entries are put right from the table. Duplicates are judged only here, since two entries of the merge were read at different times.
5. The table is read again, and the sum of its entries' hashes must equal the tree's.
6. One edit of `sqlite_schema` turns the tree into the index.

| Option | Why not |
|---|---|
| Note changes in `Changer::apply`, as first designed | UPDATE in place and a plain DELETE do not pass there, and the next shortcut would not either |
| A partial index whose bound moves along the table | SQLite would keep it by itself. But it is filled in random order, which is what makes a load upload 16 bytes a byte |
| Sort outside the database, from one version | Far quicker, but it starts over when the owner dies, and the simulator cannot run it |

None of those was built. A table without rowids has the same records as an index, but its key cannot be NULL. So each slice lays what SQLite calls an imposter table over the tree.

**What went wrong.** VALIDATE at first only scanned, since a constraint that is NOT VALID already binds new writes. But a foreign key is not checked when only the row's own key changes.
A second reader moved an orphan behind the scan that way, and the key was marked valid. A trigger now notes such rows: `an_orphan_that_moves_behind_the_scan_is_found`.

## Figures

One real node of a dev build, a bucket of 20-80 ms, a million rows with a random text key, and 24 clients that each insert and update in a loop. One run, on a machine under a load of 45.

| | Took | Writers' median | p99 | Longest |
|---|---:|---:|---:|---:|
| Nothing | | 80 ms | 137 | 143 |
| CREATE UNIQUE INDEX | 2.2 s | 96 | 2,129 | 2,130 |
| The same, CONCURRENTLY | 109 s | 100 | 214 | 358 |
| VALIDATE CONSTRAINT | 7.5 s | 88 | 152 | 159 |

## What is left

- **It does only 9,000 rows a second.** Each slice waits for its upload and then for the log before the next is sent, and on a busy database it runs twice. The owner should run slices back to back.
- Nothing was measured on 20 GB, beyond the cache, or at 1,600 transactions a second. With tens of thousands of runs, the merge needs a page of each in memory.
- `pg_stat_progress_create_index` does not show it.
- The work of a node that has died is cleared away only by a later definition, and then in one piece.
