# Advisory locks

Kind: decision. Area: sessions. Status: current.

## The problem

Migration tools (Rails, Flyway, Prisma, golang-migrate) take `pg_advisory_lock` so that two deployments do not migrate at once, and
applications take `pg_advisory_xact_lock` round a customer's billing run. Sessions are on any node, and a node can be paused for any
time. So some holder will one day wake up after its lock has gone to another, and must then be unable to commit.

## Options

None was measured: they differ in what they promise.

| | A lock is | A paused holder | Adds to the core |
|---|---|---|---|
| A | An entry in the memory of the database's owner | Commits, unless every takeover rebuilds the table and every commit carries a token | A table, its recovery and a timer |
| B | A row with an expiry time, renewed by its session | Is fenced by a check at commit, but a slow renewal loses a live lock | A timer, and a write every few seconds for each holder |
| C | A row in one database for the whole cluster | Is fenced, but each of a holder's commits spans two databases, and all merchants share one shard | Nothing |
| **D** | **A row in the session's own database, with no expiry** | **Is fenced by a check at commit** | **Nothing** |

## What we chose

D. A transaction in which a holder writes ends with one more statement, which fails unless its rows are there. Transactions are
serializable, so that commit comes wholly before the row's removal or not at all. Safety needs nothing else.

When a row may be removed is then only a matter of courtesy. A waiter asks the nodes whether the session still holds the lock, by the
same inquiry as `pg_stat_activity`. If its node says no, or is no longer a member, the waiter replaces the row. So a release, a rollback
and a lost connection write nothing, and a dead node's locks are free when the cluster gives it up.

Each taking has a token of its own. With one for the session, a waiter that had just been told "released" could remove the row after the
session had taken the lock again, and so end a healthy connection.

## What it costs

Taking a free lock is one commit. If the row of an earlier holder is still there, it is two, and an inquiry. Waiters poll, every 10 to 250 ms,
and are not served in order. That suits migrations and jobs, and not a lock that is taken hundreds of times a second. Serializable
transactions need no such lock.

`cargo test --workspace --test front locks` has the holder that was given up, the deadlock and each way to release.
