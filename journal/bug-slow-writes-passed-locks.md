# A COPY, a slow write and a key to a partition passed locks

Kind: bug. Area: sessions. Status: fixed.

An independent test of the core, run by a model, found the first. We found the others by looking for its kind.

**How it showed.** A COPY's trigger changed a row that another transaction had locked while the COPY ran. The holder got 40001.

| Cause | Fix |
|---|---|
| A run lists no rows while nobody holds a lock. If a row of its tables is locked by the time it commits, it runs again. A COPY was excused from that, though its triggers change rows and its keys refer to them | It is excused only between the steps of an open transaction, and never at the commit |
| That check missed a lock on a whole table that the run had only referred to | Each table with unlisted rows counts as wanted in `ROW SHARE` mode |
| A new holder waits for whoever has the shard's lock, since that one has looked already. It gave up after 4 s, and went on as if it had the row | It waits until that slow hold ends, or is refused. An index build still lets it go on |
| A foreign key to a partition named its parent's row by the partition, and every other lock by the root | It uses the same name |

We did not make the slow writer look again and start over instead: on a database with steady lockers it would never commit.

**Cost.** A COPY runs a second time if a row of a table that it changes or refers to is locked at its commit, as a long INSERT does. Lockers wait for all of a large lone COPY, as `docs/transactions.md` says. Taking a lock reads one more atomic.

**Tests.** `crates/sim/tests/locked_code/slow_writers.rs`.
