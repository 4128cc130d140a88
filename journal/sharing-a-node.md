# Sharing a node among tenants

Kind: decision. Area: security. Status: current.

[An account](an-account-for-every-statement.md) bounds one statement. This entry is about many of them, and about what they hold
before and after they run. Every figure is measured, once, on a development build and a machine with more work than cores.

## The problem

An outside test stalled a takeover for 58 s with 70 endless statements, left 2.8 GB in replies that it never read, and stopped
every writer on a small node with an import and one slow write. Each limit that we had was for one session or one database, and a
tenant can have many of both. So the unit is now the **tenant**: a role, or the database if the role may write them all.

## Threads

Long statements shared a pool with recovery, in order of arrival. They now have threads of their own, at a lower priority. The
question was what to do when those are all taken. These options were reasoned, not measured:

| Option | Why not |
|---|---|
| A cap for each tenant | A few tenants still fill every thread for a minute. We have it, but it is not enough |
| Park a run between steps, and run another | A parked run keeps its thread and its memory, so both run out as before |
| Express threads with a short quantum | The honest report waits out a hostile quantum, and every long statement runs twice |
| **Take a thread from the tenant that has had the most time** | Chosen. A statement changes nothing until it ends, so it can start again |

Only the younger half of the runs can lose their threads, or a migration of ten minutes might never finish.

Beside one role's 70 endless statements on four databases, a report that takes 73-118 ms alone took 86-120 ms.

## Turns on the serving threads

A statement gets 2 ms where it is, and one that reads no database needs no bucket round trip before the next. A stream of either
fills the serving threads without ever being long. We thought of cutting the 2 ms to a fifth, which needs no new mechanism, but then
compiling a plan could send the busiest database's lock to a thread of low priority. Instead turns of over 250 µs, and requests that
never wait, are charged to their tenant. One in debt gets the small budget, and its heavy sessions rest. Billing is never charged.

At first each tenant could take a fifth of a thread. Eight of them then took most of a node of two threads, so now the price rises
while all together take more than a quarter of it. With the first command below, that took the slowdown from 2.48 to 1.29.

Timing every poll under that load then showed that half of the time in long ones was in no statement at all, but in reading large
messages, into a buffer that doubled. They are now read in short turns. That at first lost a cancel request that came
between two turns, as if the session had been idle, which an existing test caught.

## Locks

One rule: **a part may keep other databases' locks waiting only about as long as their own parts ran.** We first meant to run
slow parts unlocked and check that nothing had changed, but on a busy database something always has. So a part that turns out slow is
stopped, every lock is released, and it goes first. Nor does anyone who holds a lock wait for one that a slow statement has.

We had missed that a transaction across databases locks even what it only reads, so that a read-only login could stop a
database's writers. Such a transaction now pins one moment under its locks, and runs on that afterwards. `storm_of_slow_statements`
sends the usual workload down these paths. Reading the tip instead of the pin fails it under 2 of 300 seeds.

That left a role which writes a database of its own and slowly reads a merchant's. Its read must still be true at the commit, so a pin will not do.
Running it unlocked and comparing versions fails whenever anyone writes, and would be a new path for safety to rest on. Keeping the lock and
**giving way to the first waiter** fails just as often, and adds only a refusal. It applies only where the role may not write: one that may can
hold the lock anyway, and its slow transactions must still commit on a busy database. The lock also has to give way after the read, while the role's
own slow write runs under it. With a read of 1.7 s and then an endless write, a writer waited 1.85 s without that and 26 ms with it (by hand; no test covers this half).

## Statements that kill

`a_statement_kills_whoever_runs_it` sends one to six nodes. In 400 seeds it always cost one node, because the 20 ms in which a lost request is sent
again end before any takeover does. With a second in place of those, the count of losses held it to two. Without the count as well, 112 seeds lost three to six.

## Memory

Requests and results have one pool, shared by the same rule as statements' memory. A result carries its reservation inside its buffer,
so nothing on the way has to remember it, and it is counted at its owner before the commit, while a refusal is still true.
Our first version gave that reservation up when the session copied the rows, and counted the copy a moment later. A rest fell
between the two, and the first test overdrew the pool. Large rows are now not copied until they are sent.

Between nodes, a large frame goes in pieces that other frames overtake, and its receiver may decline it. Pulling it on demand would
spare the sender the waste, but needs state at both ends and a timer for it.

A snapshot no longer takes its database's lock: the next append moves the writer's image onto it. That frees the memory only on
paper while the writer still reads the old image, so what readers keep is counted too, and they are evicted if there is no room.

The pools have no share of `--memory`, because at month-end they are empty and the cache is worth more. The cache shrinks by what they
hold. We did not steer by resident memory: evicting scattered pages returns little to the system, and the cache could shrink for nothing.

## Results

```sh
bucketbound chaos --hostile 8 --nodes 3 --node-threads 2 --merchants 200 --rate 300 --duration 20s --seed 2
bucketbound chaos --hostile 8 --nodes 3 --node-threads 2 --merchants 200 --rate 300 --duration 20s --seed 3 --memory 4GiB
```

| Build and run | Worst p99, against calm | Takeover | Peak resident |
|---|---:|---:|---:|
| Before the account could stop a function; 3 tenants of 40 connections, 512 MiB | 194 | 34.9 s | 2,504 MiB |
| With it, the same tenants | 1.14 | 0.9 s | 604 MiB |
| The first command, with a fifth of a thread for each | 2.48 | 1.5 s | 762 MiB |
| The first command | 1.29 | 1.0 s | 632 MiB |
| The second, while large results were copied at once | 1.77 | 1.6 s | 2,811 MiB |
| The second, while large messages were read at once; three runs | 1.75, 2.76, 2.00 | up to 3.2 s | up to 2,793 MiB |
| The second | 1.35 | 2.3 s | 2,385 MiB |

The bar is 1.5. The machine had 40 to 85 runnable threads for its 32 cores, so single runs show little about it. Two of the three runs
in one row were shorter, and timed every poll.
