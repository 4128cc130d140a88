# Row locks that decide only who waits

Kind: decision. Area: sessions. Status: current.

## The problem

Billing code locks a row, decides and writes, and has no retry loop, because PostgreSQL makes the others wait. Here FOR UPDATE did nothing. GORM got 40001 in 30 of 40 transactions,
and sixteen workers with SKIP LOCKED did 12 jobs a second, [several of them twice](bug-skip-locked-gave-two-workers-one-job.md).

## What was built

- **The engine never waits.** A locking query is read through an outer one that notes each row after ORDER BY and LIMIT, so the same thing works in a subquery, a view or a function.
  The answer lists the locks, and the owner takes them afterwards, in order.
- **Locks belong to pins.** They end when the last pin of their transaction does, so a lost notice, a dead node and an idle client needed no new rules.
  A waiter also ousts a holder whose node is silent. A commit releases its locks when it is appended, so the next holder's read shares its wait for the bucket.
- **A transaction moves to a newer snapshot** if it waited, if a holder of the row has committed since its snapshot, or if the locked rows differ on the tip. All the shards that it has seen move together.
- **A whole transaction holds nothing.** It looks at locks only if somebody holds one in its database. After waiting it gets a pass, which is taken back after 100 ms, so it is never part of a deadlock.
- **A replay of SKIP LOCKED takes only the rows that it took.** Skipping the same rows, as first designed, would fail a worker's COMMIT whenever a more urgent job had been inserted.
- **Deadlocks** are found in a graph of sessions, gathered from all nodes by a waiter that has waited for a second. Advisory waits are in it too.

COMMIT still compares every answer, so nothing about committing changed, and there is no new model.

## Figures

Three nodes on the simulator's clock, with a bucket of 20-80 ms (`sim/tests/row_locks.rs`, one seed each). That seed also draws the network, whose hops may take up to 15 ms. The older figures are from real processes.

| | Before | Now | Goal |
|---|---:|---:|---:|
| 32 clients lock one row and write it, commits a second | 7 to 13, with conflicts | 11.7, in order | 11 |
| 16 workers with SKIP LOCKED, jobs a second | 12 | 91 | 120 |
| The same with leased reads | | 160 | 180 |

Both goals for workers were missed, until [the log was hurried for them](hurrying-the-log-for-lock-holders.md). A job takes two writes of the log with confirmed reads, and one with leased reads. The figures were 104 and 194 on a build from before logs were paced by their load.
 Also skipping rows whose commit has not settled lets a worker stay on a settled version.
By itself, on that earlier build, that took leased reads from 131 to 194, and confirmed ones from 107 to 104.

`bench --nodes 3 --merchants 500 --rate 800 --duration 15s --interactive` ran once on each build, both unoptimised, on a busy machine, and with other changes between them.
Retries fell from 49 to none, and the payments' p99 from 547 to 483 ms. That shows only that locks did not make it worse.

## What went wrong

- Comparing only the *answer* on the tip missed `SELECT id ... FOR UPDATE` followed by a read of the balance. Locked rows are now compared by all their columns.
  Always moving when the tip has changed is simpler, but would cost every locking statement in a busy database a round trip.
- A commit that changed nothing left its rows "unsettled" for ever, and SKIP LOCKED skipped them. The comparison with PostgreSQL found that.
- It also found that COMMIT waited for the locks of statements that had been rolled back, since the replay lists them.
- A deadlock's error was withheld like any answer that would reveal a second shard, and came out as 40001.
- A role that could only insert could lock a table against every writer. Locks now need the privileges that PostgreSQL asks for.
- Under faults, one run gave 40P01 although every transaction locked in one order. The likely cause is a holder whose last notice was lost, which makes its session's next transaction seem to wait for itself.
  A waiter now asks whether the foremost holder has ended before it looks for a cycle. No test reproduces that run.

## What is left

- Precedence remained for whole transactions that run step by step, until their [answers were revised](revising-answers.md) instead.
  We weighed three ways to replace it, and built none. Row locks do not cover plain reads, so a whole transaction with a cursor would get 40001 again.
  Table locks cover them, but would keep a healthy database waiting for a paused owner elsewhere, and deadlock with holders of rows.
  A lock on the whole database needs the same rules for giving way, and is precedence under another name. The cure is to run cursors and failures under savepoints at the owner, so that nothing goes step by step.
- `bench --interactive` has not been run at 30,000 a second.
