# Debezium's incremental snapshot skipped a busy table

Kind: bug. Area: sessions. Status: fixed.

Found by an independent test of the connectors, run by a model.

Debezium reads a chunk and writes a watermark in one transaction. Every level is serializable here, so that got 40001 if a row of the chunk had changed. Debezium warns once, and goes on to the next table.

It expects those rows to change: the feed between its two watermarks puts them right. So the reads before its closing watermark are a transaction of their own.
No rule could keep them one: it would come before the chunk's writer in the serial order, and after it in the feed. A real READ COMMITTED would take the guarantee from every client that keeps the default level.

We first went by its `application_name`. An independent test, run by a model, showed that any session of that name then lost its row locks, and paid one job twice.
We then went by its statements alone, and another such test spent one balance twice with a ledger's row that looked like a watermark.
Now it takes both the name and the whole pattern: the session has inserted `('X-open', 'snapshot-window-open', ...)`, its reads hold no lock, and its first write inserts the matching close or deletes that row.
Any client can take the name, so its role must also have the right to use a slot, which is `SELECT` on the whole database.
A later write in that transaction gets 0A000. It costs each write a look at its first argument.

With Debezium 3.7.1 and a writer in every chunk, 10 of 1,000 rows arrived before, and all arrive now, with either kind of watermark.

The tests are `only_debeziums_watermark_commits_after_its_chunk_has_changed` and `applications_such_as_debezium_copy_follow_and_resume`.

## No rule is serializable for everybody

Let T read a chunk, and let its client then pause. W changes a row of that chunk. T's client wakes, writes its watermark and commits. There are four things to do.

| | What it breaks |
|---|---|
| Refuse T | Debezium 3.7.1 skips the rest of the table. It retries a watermark only with `signal.emit.failure.max.retries`, which is 0 by default |
| Make W wait, or refuse it | A payment waits for a consumer that may be paused for any time. A bound on the wait leads back to this choice, and so does a failover, which loses locks |
| Give T a stamp before W's | Once W is acknowledged, a reader, a past moment or the feed may have shown W without T. To hold those back is again to wait for T's client |
| Commit T after W | T read what W overwrote, so it is before W. Whoever saw W without T puts it after. That is a cycle |

The argument does not depend on how T is recognised, and its statements are those of any program that reads and then inserts. So only the last is left, and it must be confined to a client that is known to want it.
One could refuse T only if something has seen W without it, as serializable snapshot isolation does. But the feed has always seen that, and so has every past moment between the two, and neither is a reader that an owner could note.
What commits is two serializable transactions: the reads, and a write of one row that holds nothing of them.

## PostgreSQL does the same

We ran Debezium 3.7.1, with its defaults, against PostgreSQL 15.18. A trigger on its table of signals noted the closing transaction's isolation level, and slept. Meanwhile a serializable rival set the chunk's row to the number of closing watermarks.
The server's log had the chunk's `SELECT`, the watermark's `INSERT` and the `COMMIT` in one transaction, at READ COMMITTED. The rival wrote 0, and both committed. So each missed the other's write there too.

`debeziums_closing_watermark_commits_beside_a_rival_as_on_postgres` sends those statements to both servers. We differed for a transaction that asks for SERIALIZABLE, and that is now left whole:
`a_closing_watermark_is_serializable_if_its_transaction_asks_to_be`. A session's default does not count, since ours is always that. So this is now on [the page about the feed](../docs/changes.md#debezium), and not among the wrong answers.
