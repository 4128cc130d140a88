# A statement carries the types that it was given, and the owner checks them

Kind: decision. Area: sql. Status: current.

**Problem.** COPY stored other rows than it was sent. The session cut the stream into fields by the table as it was at the start, and the
owner dealt them out over the table as it was at the end. After `ADD COLUMN`, three rows of two became two rows of three; after a change of
type, a binary 1999 became 0.00. PostgreSQL prevents this with a lock, and we hold none while a client thinks.

Reading for the class found three more. A parameter's type was inferred afresh at every run unless the client had asked for a description.
The replay at COMMIT inferred it afresh too, and compared only the row count. And a Describe that an error had dropped still replaced
the columns that we believed the client to know.

## Options

Only the last was built.

- *Lock the table during a COPY.* An idle client would block a migration, and the lock would have to outlive a change of owner.
- *Send a schema version with each statement.* Then any CREATE INDEX fails every prepared statement, and one that is used on
  many databases has no single version.
- **Send what the client goes by:** the parameters' types, and a fingerprint of the columns that it reads or, for COPY, writes. The types
  are planned as if declared, so they are cast as PostgreSQL casts them. Another fingerprint is PostgreSQL's own 0A000, or 40001 for a COPY.
  Both are part of the statement, so replays and reruns check them with no code of their own. Plans were already cached by the catalog's digest.

## When the types are fixed

PostgreSQL fixes them at Parse. Asking the owner at every Parse would add a round trip to every transaction that is sent as unnamed
statements. So a statement that runs at once gets its types with its answer, where they are also part of the digest that a replay must
match. Only one that waits is described: a Parse or Bind that no run follows, or a second run in another schema before the first is answered.

`a_prepared_statement_meets_changes_as_in_postgres` prepares a statement in each way that drivers do, changes its table or the search path,
and compares every reply with PostgreSQL's. It found that a Describe under a new search path could fix the types before the first run's
answer did. With that mended, 49,000 rounds found no difference (`BUCKETBOUND_FUZZ_SECONDS=30 BUCKETBOUND_FUZZ_SEED=2 cargo test -p front prepared_statement`).

## What it costs

`cargo run -p front --example session_cost`, before and after this and [the other changes to sessions](a-model-of-a-session.md), in µs a payment.
Measured in the development profile, as the better of two runs on a busy machine, where runs differed by up to 6 µs.

| One query | Unnamed statements | Prepared | Prepared, a Sync after each |
|---|---|---|---|
| 6.1 to 6.4 | 9.1 to 10.3 | 4.8 to 5.1 | 5.2 to 5.4 |

A Parse that is sent by itself now waits for its database's owner, where it was answered at once.

## What is still different

- A statement that was never described is typed at its next run if its first was refused or cancelled, or failed while it was the unnamed one.
- Types that were learnt inside a transaction are at first [a guess](a-second-look-at-the-edges.md). If they change meanwhile, a run gets 0A000 where PostgreSQL casts.
- A `timestamptz` literal in a prepared statement is read in the time zone of each run. PostgreSQL keeps the zone of the Parse until it plans again.
