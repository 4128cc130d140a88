# Owners tell a session what its statements have spent

Kind: decision. Area: operations. Status: current.

**The problem.** `pg_stat_statements` had one time, which the session measured. Nothing showed whether a slow statement had run, or had waited for a row, a page or the bucket.
`pg_stat_activity` named only the database of the connection, which for the platform's pool is always `postgres`.

| Option | |
|---|---|
| Each owner keeps rows of its own, which the view adds up | No reply grows. But an owner does not know the login role's identity, and would forget other templates than the session's node does. Not built |
| Every answer says what was spent | The fast path would pay for a view that is off by default. Not built |
| **A session that counts its statements marks them, and their first answer brings the sums** | Any other statement pays one test of a pointer in each run |

**The wait for the bucket is what is left.** An answer is packed before it waits for its proof, so no owner can add that time. The remainder also holds the network, takeovers and the queue for a thread.
A COMMIT that comes alone had no row, though an ORM spends most of its time there. It now has one, all of which counts as the bucket's.

**A wait for a row is kept with the transaction's locks.** We first meant to keep it with the request. But a step that has waited is usually refused as out of date and sent again, and the second request waits for nothing.

**What a statement is doing now** is asked of all nodes, like its locks. Owners note only what is slow anyway: a fetch, a run on a thread of its own, and a wait behind a slow writer.
A statement that has been sent, and that no owner has noted, is shown as waiting for the bucket. The session copies its database's name beside the query's text, under the lock that it takes for that.

**A long scan waits for its pages on its own thread,** so the one place where such a thread blocks now says so, and adds up the time. Before, that time came from the database's sum of misses, which leaves out waits for pages that are already being read ahead: a scan of 13 s showed 1.4 s for pages and 11.6 s for the bucket.

That showed another fault, since the waits then came to more than the total. A plain request that took over 3 s was read a second time, and its time began again.

**A statement of several databases** was shown as its look-ups, parts and rest. Its session now keeps the client's text until the rest is sent, and gives it the time of all the pieces.

**Who sees what.** Both views go by the login role, as before. An owner gives only a process and a kind of wait, and the name comes from the session's own node. Neither is passed to a query that runs in a database, where a merchant's functions could see it.
In format 13 nothing is marked or asked, and the new columns are zero or NULL.

## What is left

- A read that a shared database's copy answers alone is not counted.
- A payment that is run again after an abort tells only of its last run, and a failed statement is not counted.
- `EXPLAIN ANALYZE` has no count [for a few steps](counting-each-scans-rows.md).
