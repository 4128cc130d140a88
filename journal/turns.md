# Transactions that fight over a row take turns, and the owner remembers the fight

Kind: decision. Area: committing. Status: replaced.

[Row locks](row-locks.md) took their place: a client that wants its turn says `FOR UPDATE`, as `bench --contenders` now does.

## The problem

An interactive transaction holds no lock, so of all who read a row and write it back, one wins per
round trip. Who wins was chance. Measured, with 16 clients on one row:

```sh
bucketbound bench --nodes 3 --merchants 200 --rate 500 --contenders 16 --duration 15s --warm-up 1s
```

| | Commits per client, each run | Longest wait, each run |
|---|---|---|
| Chance | 3-16, 3-16 | 9.4, 8.0 s |
| The connection remembers its defeat, and its next transaction queues | 6-13, 6-13, 7-14, 6-13, 7-12 | 5.8, 6.9, 4.4, 5.4, 3.2 s |
| The owner remembers the statement, and whoever begins with it queues | 7-13, 9-10, 8-11 | 5.3, 2.7, 2.7 s |

The total is about ten commits a second in all three, so a fair wait is 1.6 s. The machine was busy.

## Why the second was not enough

We assumed that a retry comes on the same connection. With a pool it comes on another, usually to
another node, so the wrong client queued. That version was never committed.

## The third

The queue is per statement and arguments, not per shard, so fights over different rows do not slow
each other. Nothing but transactions that begin with that very statement ever waits, and a turn
lapses after 500 ms. If someone takes a turn and writes nothing, the statement is also used by
readers, who must not be made to go one at a time, so it is left to chance for a while.

## What can still starve

- A transaction whose contended read is not its first read: its version is already pinned by then.
  Writes before it, such as inserting an idempotency key, do no harm. They have given only counts, so
  the first read pins the newest version afresh and runs them again.
- One that competes with a steady stream of *whole* transactions on the same row. Only a real lock
  would help, and then a slow client would block everyone. Such a transaction should be sent whole too.
