# Partitioned tables

Kind: decision. Area: sql. Status: current.

pg-boss keeps its jobs in a partitioned table, and two of the public billing schemas that we load partition theirs.

## Options

1. **One stored table, with partitions as views of it.** Little code, but each partition has indexes and constraints of its own, which pg-boss uses
   for its queues' policies, and `DETACH` or `DROP` would have to go through the rows.
2. **Each partition is an ordinary table.** The parent is read as a `UNION ALL`, and a change is worked out on the parent and then made in the partition.

We took the second. A partition has its parent's columns in the same places, so no row is converted. A table in another order cannot be attached.

## How it goes

- A definition changes only the table that it names. Afterwards `define/inherit.rs` brings each partition into line with its parent.
- Partitions are ruled out when a query runs, and not when it is planned, since plans are shared between statements with different literals.
- `HASH` uses PostgreSQL's hash, so that a dump of each partition restores.
- Rows are locked under the highest table that knows them by the same primary key. So a lock through the parent and one through the partition meet.
  Without a primary key on the parent they do not, and the conflict is found at commit.
- A foreign key to a partitioned table is refused, since each partition keeps its constraints by itself.

## What the checks found

`cases/partitions.sql` compares each statement with PostgreSQL. The regression scripts then found a named `SET CONSTRAINTS` that did not reach the partitions,
a cascade across partitions that failed with 23514 (now 0A000), and a generated column that was taken as a key.
[The differences that remain](reading-the-regression-scripts.md) are listed with the others.

pg-boss also takes an advisory lock in the first member of a `WITH`. A lock is a commit of its own, which the owner cannot make in the middle of a statement.
So the session runs that member first, and sends the lock and its result along. Any other lock that the statement asks for is still refused.
