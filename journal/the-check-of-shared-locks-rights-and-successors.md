# The check of shared locks, a merchant's code and a standby's successor

Kind: check. Area: testing. Status: done.

Two independent tests, each run by a model that wrote none of the changes, tried them on real processes. Neither found a lost, doubled or torn commit.

**Shared first locks, on 3f0967e2.** Its own checker judged 80,645 commits and 2,753 reads in 30 runs, under kills, pauses, cuts, skewed clocks and three upgrades from e8630075. That checker was not tried on forged records.
It found [two regressions](sharing-a-first-lock.md#what-went-wrong). The second test ran both again on 245304e3, once each, on a busy machine.

- Payments among nearly empty accounts had no 40001 in 2,380 requests, and one abort.
- **Beside a node with slow links, the longest write still took 1,014 ms,** against 1,071 before the fix and 542 on e8630075. The script slows the links under load, and a gateway needs two pings to notice. That may be the cause, and was not traced.

**Rights, `setval` and the standby, on 245304e3.** Six races of two standbys gave one primary each, and about 450 comparisons of rights differed only as intended. These it found, and none has a test yet.

| Find | Since | Now |
|---|---|---|
| Along a path, a common query of `pg_class` by `current_schemas` got 0A000, and a join of types and functions left a database out | 9b6fe496 | That commit is reverted, so its three smaller wrong answers are open again. A subquery should take the kind of the query round it, and a database with any of the joined kinds should be asked |
| A merchant's namesake of a shared table runs its trigger with the platform's rights, and reads hidden rows | e8630075 or earlier | Open. `has_rival` sees only its own database's catalog |
| `TRUNCATE` and `SET CONSTRAINTS` do not count as asking for a merchant's trigger, and get 42501. `current_query()` in a `CHECK` gets 0A000 | 5810d9cb | Open. The fix stays, since it closed leaks |
| Two draws before a `setval` get 40001 though nobody else draws | e8630075 or earlier | Open, and not traced |
| After a write, `setval(s, nextval(s) + N)` beside others who draw commits 0 to 2 times in 9, where it was always | 5ff85f0f | The price of ids in order |
| `setval(oid::regclass, ...) FROM pg_class` gets 0A000 from `postgres` | Between e8630075 and 9e25c934 | Open, and not traced |

It did not try backups with narrow keys, copies of a standby's bucket, or a fence by a node that is not first in line.
