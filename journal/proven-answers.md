# Answers need a proof, and `pg_database` joins the order

Kind: decision. Area: committing. Status: current.

## The problem

"No answer before its version is settled and confirmed" was a rule that each function had to remember. Reading every reply that
an owner can send found these that did not, or that were no part of their transaction:

| Answer | What was wrong |
|---|---|
| Whether a database exists, for a login, `pg_database` or a catalog query | From memory. A deposed owner said yes after DROP DATABASE was acknowledged |
| A description of a statement | The same |
| The rows of `pg_database` | Each database was asked at a moment of its own, outside the transaction: half a transaction, write skew, and no sight of one's own CREATE DATABASE |
| The same, beside a user's table or through a view | Only the statement's own database was listed |
| The rows of `pg_roles`, and "no such schema" in a catalog query | Read in a transaction of their own |

Errors from an owner, "does not exist" and sequence values were sound.

## The proof

`node/src/proof.rs` has `Proven<T>`, which no other file can build, and each reply that carries an answer needs one. A proof comes from waiting for a
ticket or from a commit verdict. What a client may hear without one has a reply of its own, so the exceptions can be counted: early counts, a description inside
a transaction, a sequence value under a ceiling, and `pg_cluster`. The type shows that somebody waited. It does not show that they waited for the right version,
which is still the simulator's job.

It costs a login that names a database one more bucket round trip, and so does a Describe that is not sent with its Execute, unless its transaction has already
run something. `bench` does neither while it is timed. This is counted from the code, not measured.

## The list of databases

- *A directory: one reserved database that CREATE and DROP DATABASE also write.* It is the simplest, and makes a list one read. But every creation would
  become a transaction across databases, through one owner. A loader that creates and fills a database in one transaction would meet the 64 MiB limit and the
  vote deadline, and one slow vote would abort every creation behind it. Not built, for that risk to loading. If it is ever built, all of the below goes.
- *Lock every database.* Not for 40,000, and it says nothing of a name that is new.
- **Ask twice, around a snapshot.** Chosen; `client/interactive/listing.rs` explains it. The first census must wait for settling too. Otherwise it could see one
  half of a creation prepared and the other not yet, both times.

What it cannot do is vouch for the whole list at the moment of a write, since that would take a census under locks. Listing again just before COMMIT is not
enough: another transaction can read our row and create a database in between. So that is refused, and a question about given names becomes a step on each.

## Tests

The stories in `listings.rs`, as `cargo run -p sim -- --story NAME --seeds 0..40`. On the old code, three fail under all 40 seeds and the one with a storm under 33.
That one also found a mistake in the new code, under 1 of 400 seeds: a transaction that had seen no roles was told by a fresh look that there were some, and then got 3D000
from its own snapshot. Such a look now counts only before a transaction has seen anything.

## What it costs

A query of `pg_database` takes about four round trips, and the whole list lists the bucket twice. Measured once each, on a busy machine at 20-80 ms with a debug build:
0.2 s for one name, and 0.8 s for all of 600. It gets 40001 if databases of new names are created without a pause
of a few hundred milliseconds. A transaction that asks about an absent name and then writes leaves a lease for that name.

Two holes that this left, in DROP DATABASE and in early descriptions, were closed after [a second look](a-second-look-at-the-edges.md).
