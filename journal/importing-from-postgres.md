# Importing from PostgreSQL

Kind: decision. Area: operations. Status: current.

A platform with a schema for each merchant could move in only by a script that rewrote each dump. 1.1 GB took 103 s, nothing checked the result, and the
source had to stand still throughout. The goal is 1,000 schemas of 10 GB in under three minutes on one machine, and a cutover of under 10 s.

Figures are from the `quick` profile, with three nodes over the local bucket at 20-80 ms, and PostgreSQL 15 beside them. The machine has 32 cores, and had a
load of 25 to 80 from other work. So processor times are high, and elapsed times are only a guide. Each is one run unless it gives a range. The runs at the full size are [further down](#at-the-full-size).

## Choices

**The schema is moved to `public` token by token.** Restoring it under its own name and renaming it would let the server resolve the names, but extensions
already live in `public`, and a rename leaves functions' bodies pointing at a schema that is gone. A wrong guess about a token makes a definition fail at once.
In a body it would fail only when it runs, so doubt there is refused. The quiet hazard is a shared `public.balances` beside the merchant's own, which would
become one table. `pg_depend` finds those.

**A few runs of `pg_dump`, not one for each schema.** Each reads the whole catalog. One for all would need a lock on every table, and PostgreSQL has room for 6,400 by default.

**The check is a rehearsal** in a scratch database. A list of our own would fall behind the engine. Moved to `public`, most merchants' definitions are the same text, so one rehearsal serves them all.

**Rows go in pieces of 8 MiB, and a failure starts the database over.** A piece is not safe to send twice. An advisory lock fences the old connection, since it goes with the dropped database.
The cost is that one huge database loses all its progress.

**A later run compares, and does not trust.** An exported snapshot dies with its connection. Refusing to resume would waste hours, and skipping what is done would tear payments.

**Comparing both sides is not enough.** A table that is truncated after the snapshot looks empty to it, so zero rows would be copied and found equal. The reader checks each table's file once it has locked it.

**Following filters by transaction id.** The usual way takes the slot's own exported snapshot. That too dies with its connection, so a kill during the load would
mean a new slot and a whole new load. Here the slot comes first, and each database records which transactions its snapshot saw. One database can so be loaded again, after a change of its columns, while the rest go on.

**The replication protocol is ours,** in 250 lines, since the driver lacks it. Polling `pg_logical_slot_peek_binary_changes` needs none, but reads the log again from the slot's restart point at every call. That was not built.

**The comparison follows the cutover,** and reads the cluster as of that moment. It took 18 to 20 s for 1,000 small schemas, which writers cannot wait for.

## Where the time goes

| 100 schemas, 1.0 GB, 7.9 million rows | 24 at a time | 49 at a time |
|---|---|---|
| Elapsed | 31 s | 20 s |
| Processor time: nodes, PostgreSQL, the command with `pg_dump`, the bucket | 68 s, 14 s, 3.6 s, 2.2 s | 88 s, 19 s, 6.5 s, 2.2 s |

That is 88 to 115 s for each GB, so 10 GB need 28 to 36 s of 32 cores. The profile of the nodes is flat: no function has 4%.

| One node's processor time for 420,000 rows, three runs | |
|---|---|
| Primary key, then COPY as text (chosen) | 1.44 to 1.54 s |
| COPY, then the primary key, as a dump has it | 1.96 to 2.26 s |
| Primary key, then COPY in binary. Composite values cannot be sent so | 1.21 to 1.30 s |
| The comparison's sum | 2.1 to 2.7 s |

We had guessed that the comparison was cheap. It costs more than the COPY. Hashing `concat_ws` of the columns took 0.75 s where the row's text took 1.6, but cannot
tell `(1, NULL)` from `(NULL, 1)`. `format('%L ...')` took 1.3 s. We kept the row's text. The cure is in how the engine spells a row.

The worst gap was waiting, not work. A database needs some twenty commits one after another, or 2.2 s however small it is.

| 1,000 nearly empty schemas of five tables | |
|---|---|
| Loading, 24 at a time | 90 s |
| Loading, with half of the source's free connections (49). These were month-end's tables | about 40 s |
| Listing their tables, when the source's catalogs had not been analyzed | 36 s |
| The same, with each table's key looked up by itself | 6 to 8 s |
| The same, with `enable_nestloop` off too | 0.6 to 1.2 s |

## Following

`bench --addresses SOURCE --merchants 1000 --connections 16 --isolation read-committed` ran on the source for 20 s at each rate. Half of its transactions write.

| Committed at the source | Behind | From the signal to `Cut over` |
|---|---|---|
| 2,000 tx/s | 0.6 to 0.8 s | |
| 5,000 tx/s | 1.6 to 2.6 s | 1.9 s |
| 6,000 tx/s | 1.6 to 2.6 s | |
| 7,100 tx/s, all that it could | 5.2 s, and growing | 4.7 s |

So it applies about 3,500 writing transactions a second. Batches go one at a time, through one session, which keeps the cluster at a state that the source had.
To go faster, send the next batch before the last is answered, or merge each table's inserts.

## At the full size

`crates/bucketbound/tests/import/measure` ran once for each case, on a 32-core machine that ran nothing else, with the `quick` profile and all data in memory.

**1,000 schemas of 10 MB, or 79,333,000 rows, took 78.6 s,** with 49 at a time and the comparison included. That needed no change.

**Following did.** We had guessed that parsing at the one session was the limit. A profile at 1,000 merchants showed other things:

| Found | Share of all samples | Change |
|---|---|---|
| To choose each lock, the coordinator compared every part with every lock that it held. That is cubic, on one thread, while the locks are held | About 10% | The parts are sorted once, and the same functions have 3% |
| The command quoted the table's name and columns, and compared its definition, for every row | The command's thread had 16% | Once for each table. It now has 12% of samples that also include the source's sender, so this gained little |
| A batch ended at 4 MiB, or at 2,000 rows in one database, though most of its time is fixed: a lock in each database, one after another, and two writes to the bucket | | 12 MiB, and [halved if it is refused](bug-a-backlog-was-too-large-to-follow.md) |

The three were timed only together, with the parts in a heap. That missed a shard that had cooled, where [narrow payments](lock-order.md) choose each lock afresh. So each is now chosen afresh from the next 16.
The source had 48 connections, at READ COMMITTED with `fsync` off, and ran 15 s at each rate.

| Committed at the source | Behind, every 5 s or so |
|---|---|
| 11,000 tx/s | 2.6, 5.1 s |
| 20,000 tx/s | 2.1, 2.4, 1.9 s |
| 30,000 tx/s | 3.8, 6.0 s, and growing |

The signal came as the writers stopped, with that backlog, and `Cut over` followed after 5.0 s. Both sides were equal.
The first 5.1 s is probably the source's: its sender's largest cost in a profile was `SearchCatCacheList`, as it met each of 5,000 tables for the first time.

**Where the rest goes.** The source's one sender takes about twice the processor time of our one reader. On our side, a batch's locks are still taken one after another, so more merchants,
or nodes that are further apart, lower the rate. Neither was measured. Asking for all of a wide transaction's locks at once would be the next step, and was not built.

## Wrong guesses

`pg_dump --section=pre-data` reads every sequence's value unless it also has `--schema-only`. Two tests that hold a run at a locked sequence found that out, by holding it too early.
