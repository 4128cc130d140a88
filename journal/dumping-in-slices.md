# Dumping and restoring a table in slices

Kind: decision. Area: sessions. Status: current.

Dumps now use [streamed results](streaming-results.md). Restoring is still as described here.

## The problem

A statement's result is made whole on the database's owner, and must fit its memory. `pg_dump` reads each table with one `COPY ... TO STDOUT`, so a
merchant with a large table could not leave.

## Options

| Option | Against it |
|---|---|
| Stream a result from the owner as it is made | A statement would hold a thread for as long as its client is slow, and the calls between nodes would need flow control |
| Spill the result to disk | Needs as much disk as the table, and nothing is sent until it ends |
| **Many statements in one transaction, each starting after the last key** | Serves only a plain table |

## What we chose

The last. The session asks for about 3 MiB of rows after the last key that it saw, sends them, and asks again. An interactive transaction already
reads one snapshot, so the slices agree with each other and with the other tables. The core did not change.

## Measured

Once, with a debug build on a busy machine: two nodes, a bucket of 20 to 80 ms, and 300 month-end transactions a second, some in the same database.
`pg_dump` wrote 1,054 MB (2,000,000 rows) in 29 s. The nodes' anonymous memory went from 52 to 57 MB and from 931 to 942 MB. The dump restored into
PostgreSQL with the same count and sums, and no transaction failed.

## Restoring

A `COPY FROM` is one transaction. Its session held every row until the client was done, so that COMMIT could repeat it, and a transaction may write 256 MiB.
A merchant with a large table could leave, and could not come. We weighed these on paper, and built only the last.

| Option | Against it |
|---|---|
| Raise the limit | Memory grows with the table, on the client's node and on the owner |
| Commit the rows in slices | A failure leaves half a table, and readers see it meanwhile |
| Stream the rows into one open transaction | The owner is locked for as long as the client is slow, and the core would need transactions that cannot be repeated |
| Fill a hidden table in slices, and swap it in | Serves only an empty table. Defaults, checks and foreign keys would be judged at many different moments |
| **Set the rows aside in slices, unread, and copy them in one statement** | Every byte is written twice |

The slices go into a temporary table, so nobody else sees them, and they are dropped if the session dies. Each has a number, so it may be sent again when its
outcome is unknown. The last statement fails unless they are all there. It is an ordinary COPY in every other way, and its new pages
[go to the bucket as it runs](large-indexes.md), as a large index's do. The core did not change.

A table without indexes is staged from 64 MiB. One with indexes is staged only from 240 MiB, since a page that has been uploaded is uploaded again whenever a
key lands in it.

Measured once, with a debug build on a busy machine, two nodes with `--memory 1GiB`, and a bucket of 20 to 80 ms: psql's `\copy` of 1,050 MB (4,000,000 rows) took 59 s,
and no node's anonymous memory passed 384 MB. The count and the sums were right. Adding the primary key then took 14 s.

`a_staged_copy_whose_owner_dies_leaves_all_of_its_rows_or_none` kills the owner at three moments of a COPY.

## What is left

- A COPY inside `BEGIN` reads a version that lacks the slices, so it is not staged, and may write 256 MiB. That is how `pg_restore --single-transaction` and `--jobs` send it.
  Nor is one in the extended protocol, or on a connection to `postgres`.
- The database's other writers get 40001 while the last statement runs.
