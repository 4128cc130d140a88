# A checker that knows only what clients saw

Kind: decision. Area: testing. Status: current.

## The problem

The promises are about clients: what they are told must stay true. A checker that looked inside nodes
would share the nodes' mistakes, so ours gets requests, answers, times and a final read-back, and nothing else.
Deciding serializability from arbitrary reads and writes is NP-complete. Elle avoids that with a workload whose
answers reveal the order of versions, but it is a JVM library that we could not fetch, and it does not reason about
SQL errors. So we wrote our own on the same idea (`crates/lab/src/history`).

## Decisions

**Every row remembers its writes.** A list is a text column that each write extends with its own id. An account has
a version counter and a table of entries. An idempotency key stores who inserted it. The read-back then gives every row's
order of versions, and says which unknown outcomes committed. One mechanism checks all three kinds of row.

**Accounts are traced too, not just summed.** The usual bank test only checks that an audit's total is right. That passes
a stale read, and needs every audit to read every account. With a version in each answer, half a payment is a cycle of two
transactions, and a stale balance is a cycle through real time. Reading an account costs the same however long its history,
so accounts stay hot for a whole run. Lists, which are read whole, are retired after 24 appends.

**Errors are reads.** "Duplicate key" says that another transaction committed first. "0 rows" says that none had. A failed
CHECK says that the balance was short, but not in which version: the checker looks for one among those that real time
allows, and orders the transaction between the first and last that fit. That is sound, and weaker than an exact read.
Transactions that were refused or rolled back are checked as read-only ones. Only an interactive write's non-zero count is
exempt, because we promise nothing for it before COMMIT.

**Real time is a chain.** An edge for each pair of transactions that do not overlap would be quadratic. A chain of
end times costs three edges per transaction. The search for a short cycle counts steps along that chain as free, so a stale
read shows as two transactions however far apart they are.

## Evidence that it can fail, and does not cry wolf

`cargo test -p lab --test history` holds hand-made histories for every anomaly. One hides a stale read among a million
transactions; the whole suite ran in 1.5 s (measured, debug profile, shared machine).

`cargo test -p lab --test history_on_postgres -- --nocapture` runs the real workload on PostgreSQL 15. One run, measured:

| Server | Clients | Transactions | Found |
|---|---|---|---|
| READ COMMITTED | 1 | 2,013 | nothing |
| READ COMMITTED | 12 | 4,064 | 160 cycles |
| SERIALIZABLE | 12 | 4,015 | 2 cycles; nothing lost, torn or dirty |

The two cycles at SERIALIZABLE are real. In both, an INSERT under a savepoint hit a duplicate key, and after ROLLBACK TO the
transaction read an account as it was *before* the payment that owned the key; one of the two then committed. PostgreSQL checks unique keys
outside the snapshot. We promise more, since a client that hears "already paid" acts on it.

## What it cannot see

- A write that was made without a lease, but happens to fit the history. Promise 3 is checked by its effects: a lost write, or
  a read of a write that did not survive.
- Predicate reads other than by key. Each database runs one writer at a time, so phantoms are not where our risk lies.
- An outage that nobody asked about. So the workload probes every database through every node.
