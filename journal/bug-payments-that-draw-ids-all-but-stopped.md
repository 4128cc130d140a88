# Payments that draw a serial id all but stopped

Kind: bug. Area: committing. Status: fixed.

An independent test of e8630075, run by a model, found it with no fault. Eight clients update two balances in one order, and insert an entry with a serial id in each database. Sent whole but run step by step, they committed 7 payments in 20 s, and 0.2.0 commits about 380.
Open ones deadlocked too, and a handover gave 40001 to a statement that updates a row and draws. It all came with [the lock before a draw](bug-a-blind-update-puts-no-ids-in-order.md).

## The causes

| Cause | Now |
|---|---|
| Whole transactions took the locks, in their clients' orders, though nobody had seen their ids | They take none. COMMIT draws afresh if it has to |
| A replay of earlier steps released the locks of a step that had stopped for its values | A part with no statements of its own takes and releases nothing |
| Databases were locked in the order of their first use | Rows are locked in the order of their changes. From format 15 on, a step can lock a database's first few, so that the order may go back and forth |
| A step whose owner was handing over gave up the locks of its first try, and the next owner refused its values | It takes the lock, gives the values up, and draws again |
| Two shared a row, one of them locked a later row, and then the other drew | They take turns from the first change on, in tables where draws are the rule |

## Drawing afresh

A step of a whole transaction still reserves values, and its answer says whether it has left out a lock. COMMIT then tells the owner where the transaction's reservations left each counter. If it still stands there, and nobody drew between them, the values are kept.
Otherwise the replay draws from the counter, under the shard's lock, as a plain transaction does. `models/draws.py` checks that, and the code is in `sql/src/sequence/afresh.rs`.

We judge by the reservations and not by the run, which forgets what was rolled back. It would take a transaction's own undone draw for a rival's, and leave gaps on an idle database.

The replies are [revised](revising-answers.md). `currval` and `lastval` follow, in later steps, in deferred triggers and in the session. Anything else that has gone by an id, such as a setting, changes an outline or a digest.
Then COMMIT conflicts, and the next run takes the locks. So does a transaction that only seemed whole, before its replies leave.

Writing the tests showed one more rule. If a statement that goes with COMMIT fails, its client still sees the new ids, so they must stay drawn even in a database that none of those statements reached.
And `no_value_is_given_twice` failed in 1 seed of 100: a `setval` had been made from an id that COMMIT then replaced. So a transaction that calls it takes the locks. If it has drawn without them by then, it runs again before anything is set.

## Turns

The last cause cannot be mended once it has happened: one client has seen an id, and the other a row. We went through three ways to prevent it, on paper.

| Way | Why not |
|---|---|
| Lock at every UPDATE | A busy row then commits once for each round trip to the bucket, though nobody draws |
| Have a drawer wait for sharers that hold later rows | Three can still deadlock, and each lock needs a step in every other database |
| Learn which statements are followed by a draw | Each node must learn for itself, and other statements still share the row |

So the owner counts, for each table. A lock before a draw earns three turns, up to 24, and a commit that had its turn and drew nothing spends one. While any are left, an open transaction's change waits for another's.
That wait must never be an error, or a program that worked would fail. It ends if the holder waits for the waiter, if the holder has been idle for 2 s, or when a timeout is near. The order of ids still rests only on the lock.

Our first version ended a turn whenever the holder *might* be waiting for us, as the rule for queues does. A wait for a whole transaction's pass names nobody, so turns ended all the time beside those, and the generated payments deadlocked.

## Rates

Real nodes on a busy machine, one run each. The last column is a dev build.

| Commits | 0.2.0 | e8630075 | Now |
|---|---:|---:|---:|
| 8 clients pay between two databases step by step, in 20 s | 363 | 7, and 7 errors | 384 |
| 10 clients transfer in both directions step by step, in 25 s | 831 | 15, and 9 errors | 842 |
| One open transaction updates a row beside six that draw, in 20 s | 69 | 1, and 5 errors | 85 |

Open transactions that draw still commit once for each round trip on one row, where 0.2.0 let them overlap and stored their ids out of order. In the simulator eight of them made 15 or 16 payments each in 20 s, over up to four rows in two databases.

## What it costs

- A whole transaction that is overtaken uses two values for each id. Its COMMIT always runs its steps again, even on an idle database.
- In a table where a quarter of the open transactions draw, the others wait their turn too.
- Until `upgrade --finish`, whole transactions lock as before, and deadlock for a second if they take rows in opposite orders.

## Still open

A table's turns begin with its first draw at each owner. Transactions that share a row by then can deadlock in one order, if one of them has also locked a later row. One gets 40001 after a second.
The test is `known_bug_the_first_payments_of_a_table_can_deadlock_in_one_order`.

The other tests are in `sim/tests/locked_code/payments.rs`, which generates payments in every order and way of sending, and `leavers.rs`. Their mistakes are in `row_locks.toml`, from `keep-ids-drawn-without-locks` on.
