# A second look at connections, sequences and types

Kind: check. Area: sessions. Status: done.

The fixes to [sessions](a-model-of-a-session.md), [types](statements-keep-their-types.md), [proofs](proven-answers.md) and
[sequences](sequences-outside-transactions.md) were read again, with the aim of breaking them. [The bugs](bugs-found.md#in-the-mending-of-those)
lay where two fixes met. Counts are measured, as `cargo run -p sim -- --story NAME --seeds 0..40`, and times on a busy machine.

## A `setval` that ran twice

A session tries a transaction whole, and if it fails under a savepoint, runs it again a statement at a time. That was safe while a failed
transaction kept nothing. Once `setval` was kept, the second run took the sequence back over what others had drawn in between: in 10 of 10 tries on
real processes, and under 40 of 40 seeds. The scanner now marks such statements, and the three places that run a transaction again look at the mark.
The other two are a retry after an owner was fenced, and one after a missing database appeared. They were found by reading, and have no test.

The scanner cannot see a `setval` in a default, a check or a view, so such definitions are refused. So is a call that it did not mark, such as one in quotes.

## Types from a schema that is gone

Inside a transaction, a description or a first answer may come from a deposed owner, or from the transaction's snapshot. The second needs no fault.
The transaction then gets 40001, but the statement keeps its types, and the client's retry goes through a `real` into what is now a `bigint`.
That happened under 14 of 40 seeds.

- *Prove every description.* A round trip for each statement that a driver prepares in a transaction, and it does nothing for first answers. Not built.
- *Send the owner's epoch with the types.* It says nothing of the snapshot, nor of a statement that is next run on another database. Not built.
- **Treat such types as a guess.** Runs send them along to be compared with what is inferred, and not to be declared. The first fresh answer or
  description ends the guess, and so does the commit of a write, which has run it again. It costs no round trip.

The price is 0A000, with the words that make drivers prepare again, if a parameter's type really changes while it is still a guess. PostgreSQL would cast.
A query that only ever runs late in transactions stays a guess.

## DROP DATABASE before there are roles

It asked outside its transaction whether there had ever been a role, and a first grant could come in between: 40 of 40 seeds. Making the roles' database at the
first DROP would have every node read roles for ever after. So the DROP carries a statement that fails with 40001 if that database exists. It is now always a
transaction across databases, as it already was wherever there are roles, so one that goes on to load data may write 64 MiB. 64 clients that dropped, made
and filled 960 databases on three nodes took 3.6 s, against 2.8 s before (once each, debug build).

## Losing the client's connection

The model now takes a conversation that is cut in the middle of any message. The client closes only its own half, so that the test overhears what the session
goes on to do, and reads the tables on another connection. `cargo test -p front lost_connection` tries 18,000 such cuts, and found nothing.

## Oids

An oid of a database or role is a hash of its name. Among 40,000 databases, two collide with a chance of about a third (modelled). The whole list then gives
the second the next oid, which a query for that name alone does not.
