# `nextval` and `setval` are never rolled back

Kind: decision. Area: sql. Status: current.

## The problem

A counter is a row, and rows are rolled back. Interactive transactions drew through reservations, but four ways round that remained, and each gave a value twice:

- `setval` made the counter the transaction's own, so it and all that was drawn after it were rolled back.
- ROLLBACK TO took back draws from a sequence that the transaction had made or restarted.
- A transaction that arrived whole and failed kept nothing, though it had shown values. We had documented that. It also meant that an insert whose serial key
  hit a duplicate would hit the same one for ever.
- "Its own" meant "set at this transaction's time", which two transactions can share if a clock stands still.

## Options

- *Run a failed transaction again, interactively.* No new mechanism, but every retried payment with a serial key would take three round trips in place of one, and could conflict. Not built.
- *Keep counters outside the database's pages.* Then snapshots, takeovers and exports would each need a second kind of state. Not built.
- **A run reports what it drew, and whoever discards the run writes that back.** The owner does so for a failed transaction, in the log entry or prepare that its answer
  was going to wait for anyway. The client's node does so at ROLLBACK TO, as a step. An interactive `setval` goes the way of a reservation, once its argument rests on a proven version.

Across databases, each part runs on past an error in another. So the coordinator says how far each part was reached, or a `setval` after the error would take effect.

## What the two generated tests found in the first version

| Test | Mistake |
|---|---|
| `cargo test -p bucketbound --test answers sequences_give`, which demands PostgreSQL's very values | `ALTER SEQUENCE ... INCREMENT` went on from the counter in the transaction's snapshot, behind values that it had reserved itself. It now asks where the counter really stands |
| `cargo run -p sim -- --story no_value_is_given_twice`, in 17 of 100 seeds | Draws were written back by the sequence's id, and a replay creates it under another id if someone else has created anything meanwhile. They go by the counter's random *life* now |

On the old code, the first test fails and the second does under 38 of 40 seeds.

## What changed for clients

A transaction that fails leaves a gap, as in PostgreSQL. Also as there, `setval` no longer makes others' open transactions retry, so setting a sequence back can repeat
a value that one of them holds. Restarting it still does.
