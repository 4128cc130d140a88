# A session never reads a message twice after a commit, and is held to a model

Kind: decision. Area: sessions. Status: current.

**Problem.** A payment was applied twice. The client sent `INSERT ...; BEGIN`, two UPDATEs and `COMMIT` as three queries, and
the reply to the record's PUT was lost. A session that [runs ahead](sessions-run-ahead.md) reports an error on the first
statement and reads on from there, as PostgreSQL would. That dropped the BEGIN, so the UPDATEs ran again, by themselves.

Our tests had two halves that never met. Generated conversations were compared with PostgreSQL, which has no 40003 and so
got no faults. The fault tests sent transactions in four fixed shapes, none with a statement before its BEGIN.

## The fix

- *Remember that a BEGIN was seen, and fail the block.* That mends the sample. But a second reading can differ from the first in
  other ways: a Parse that now fails leaves an older statement under its name, and if that one is a ROLLBACK, what follows is outside
  any block again.
- *Do not go back at all: report 40003 on the COMMIT.* We have no answers for the statements before it, and cannot make them up.
- **Go back, and answer by tags alone.** `rewind` is the only function that moves back in the input. After 40003 it marks the bytes
  up to the commit as in doubt, and `feed` hands those to a function that cannot run anything.

After 40001 or a cancellation a second reading is safe, since nothing was committed. But the UPDATEs would still have committed
without their INSERT, and a client that retries on 40001 would then pay twice. So such an error leaves a failed block if the
transaction reached into a later request. A statement's own error, such as 23505, does not: there we do as PostgreSQL does.

## The model

`lab::conversation` generates conversations in both protocols, with savepoints, portals, COPY, settings, deferred keys and pauses,
and checks the replies against a model that takes one message at a time. The model is told nothing of the faults. It reads them off
the replies, and searches for a moment at which each transaction in doubt may have landed. So one model judges three servers:

| Server | Faults | Command | Measured, on a busy machine |
|---|---|---|---|
| PostgreSQL 15 | None | `cargo test -p front postgres_follows` | 3,000 conversations |
| A session over databases in memory | Each of 40001, 57014, and 40003 with and without the commit, at every call to the backend | `cargo test -p front sessions_follow` | About 30,000 in 10 s |
| Real nodes in the simulator | A kill, a reset, a pause, a lost bucket or a cancel, at a message or bucket write that the seed picks | `cargo run -p sim -- --story conversations_follow_the_model --seeds 0..4000` | 48,000, of which about 28% showed a fault |

To see that it can fail, we took four rules out of the session in turn: the messages in doubt, the undoing of prepared statements,
the end of portals at ROLLBACK TO, and the wait before a portal older than a savepoint is changed. The second test caught the first
three within a second. It missed the fourth until the generator was taught that shape.

The model was wrong twice. PostgreSQL answers 25006 for a deferred key in a transaction that has turned read-only. And 8 of the first 3,000
seeds failed because a cancel came before a statement's own warning or error, which the model had not allowed for.

Most of the other [bugs](bugs-found.md#in-a-connection) were found by writing PostgreSQL's rules down for the model, before it
ran. `generated_transaction_control` then found six more by putting modes and misplaced statements to us and to PostgreSQL.

## What is still different

- PostgreSQL takes a query's snapshot and reads its arguments at Bind, and we do both at Execute. If the transaction writes to that
  database or changes its time zone in between, the Execute is refused with 0A000. Running the query early was the alternative, but
  its errors would have had no place to go.
- A read-only transaction is refused a query that mentions `nextval` even if no row would have called it.
- A deferred key is checked at COMMIT even if the transaction has turned read-only since.
