# Dumping a table in slices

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

## What is left

Restoring is not sliced: a `COPY FROM` is one transaction, and may write 256 MiB.
