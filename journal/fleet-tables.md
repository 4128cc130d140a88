# Fleet tables

Kind: decision. Area: sql. Status: current.

Finance must sum all merchants in SQL, and a BI tool must find the tables. [The manual](../docs/across.md#fleet-tables) has the interface.

## Decision

**It is the same split as for [a join](statements-over-several-databases.md).** Only the part travels otherwise: to each owner, with a *merge* that combines several parts' rows, and a query that sifts the databases' names.
All three are ordinary statements of our engine, so there is no second set of types or functions. The catalog keeps the table as a view without a query, and so its format is unchanged.

**The transaction reads a moment, and cannot write.** No COMMIT could compare 40,000 databases. The moment is agreed as for `SELECT now()`, and the groups are listed afterwards, so none is missed.
An answer covers whole groups, as for the feed, and the two share their loop. An owner begins no group after two seconds, which bounds what is lost with it.

**Aggregates are rewritten in the syntax tree, and only they.** A part gives one sample of each grouped column, such as `min(due)` for `date_trunc('month', due)`. So no expression has to be matched with another.
The statement is first described as it was written, since the rewritten one could hide a mistake. Types such as `numeric`, whose equal values can be told apart, are grouped only if the query groups by the column itself.

**A session learns of a fleet table by being refused.** The binder asks, and the node then suspects that database. Other databases' statements pay one load of a flag.

**Only tables are read, not views.** Otherwise whoever sums all merchants would run each one's code. Policies still run, but see only their own rows.

## Figures

Eight nodes of a test build with 4 threads each, and a bucket of 20 to 80 ms. There were 40,000 merchants with ten invoices each. Other work kept the 32 cores at a load of 65 to 95.

| | Goal | Runs |
|---|---|---|
| The sum of all, while they are open | 1 s | 0.76, 0.84 and 0.94 s, and 1.4 s in a later cluster. It takes under 40 µs of processor time for each |
| One invoice among them | 1 s | 0.70, 0.75 and 1.02 s |
| p99 of 320 payments a second, alone and beside one sum after another | Within a tenth | 213 and 220 ms; 213 and 226; 211 and 229. All 27 sums were exact |
| A node is killed 0.25 s after the client starts | 5 s later | The same answer, 2.0 and 1.3 s later than the sum before. In a third run it owned the reader's database, whose login got 40001 |
| All are closed, and the caches are empty | A million in 60 s, with 256 MiB a node | 8.6 s, and then 6.0 and 5.7. None was opened, and a node's peak grew by 110 MB at most. At that pace a million would take 140 s, which is a miss |

## Closed databases

An owner read 16 groups at a time, and 16 databases of each. With 20,000 merchants a group has five, so 80 were in flight, and the pace depended on the size of the groups. Now one pool of 512 images serves all groups.
`scale across --measure closed --merchants 20000`, on eight nodes of a test build, while other work kept the 32 cores at a load of 95 to 115:

| | Three sums | Requests for each | Growth of a node's peak |
|---|---|---|---|
| Before | 10.7, 12.3 and 8.4 s | 1.14 | 59 MiB |
| After | 4.5, 2.6 and 2.9 s | 1.09 | 86 MiB |

The two were not run alternately, and the load makes both slow. Nobody has summed a million.

## Apache Superset

Version 6.1 connected, listed, described and charted a fleet table with no change. But we had tried it on 120 rows. On 900,000 its half-hour grain ran out of memory:
the parser has forms of its own for `floor`, `ceil` and `position`, which were not known to be portable, so each part grouped by the bare timestamp. Its series limit and its virtual datasets still fetch rows.

## `query`

A fleet table could not stand in for its statement. That may join or limit within each database, gives a row for an empty table's sum, and must work at a moment before any fleet table was defined.
So `EXECUTE 'query' ON DATABASES` makes the client's query the part, with no merge and no rest, and the owners' side is unchanged. It gives every answer or none.
The logins stay, for stored settings, lesser roles, large results and naming the databases that fail. So nothing could be deleted.

## Left out

- Views and materialized views over a fleet table, and writes that read one.
- Joins at the owners, and a limit on groups. Both fetch rows, up to 16 MiB.
- Rows in windows, without which `query` goes back to logins beyond 16 MiB.
- Spare nodes do not help an owner that has a million closed databases.
