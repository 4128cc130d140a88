# A second reading of the fixes to names, and of the stricter comparisons

Kind: check. Area: testing. Status: done.

By someone who wrote none of them. Some 350 statements went to PostgreSQL 15, to this build and to the one before the fixes. Some 160 psql commands and catalog queries, and `pg_dump`, went to both builds.

## The tests that changed

| Test | As strict as before? |
|---|---|
| `answers/known.rs`, now in `admitted.sql` | Yes. Its six tests expected a wrong answer. Two cases must now equal PostgreSQL's. Four may get 0A000 with a hint instead, but never another answer |
| `front/names.rs` | Yes. An oid now finds its own object after `DISCARD ALL`, where it found nothing. `NOT LIKE 'x%'` gave one database's rows, which was the bug, and its kin must now be refused. `oid <= 50000` became `>=` because oids have moved up, and still shows that a bound leads to no other database |
| `answers/pool.rs` | Yes: lines were only added |
| `generated.rs`, `defined.rs` | Stricter. The allowances of 1% and 2% are gone, but for two listed queries. The bounds on refusals and on valid requests are unchanged |
| `sequences.rs`, `volatile.rs` | Stricter. A round that meets a 40001 is played again from its start, where it used to pass. A difference before the 40001 is not kept, but the same seed meets it again |

The four refusals are a `FETCH` of a locked row that was changed ahead of the cursor, an update of an orphan made with triggers off, two new columns that draw from one sequence through a function, and an
advisory lock whose key comes from a database's own function. None is everyday SQL, and no document named one as working. The last is the nearest: it was 42883, and `docs/sql.md` had excepted only a query
that reads a table, so that exception has grown. The key can be selected first.

One thing was left to chance. The rounds share one database of PostgreSQL, so their timing decided when it reused a dead row's place, and thus which of two bad rows a write met first. That
no longer passes as a pair of errors, so each round now [keeps its dead rows](bug-the-comparisons-passed-differences.md). We did not see it fail.

## What broke, and is fixed

- [A false `HAVING` gave a row](bug-a-false-having-gave-a-row.md), in a subquery whose literal was not read.
- [A cursor `FOR UPDATE OF` one table](bug-a-cursor-missed-a-later-write.md) was refused after a write to another.
- [Tools' lists of tables](bug-a-catalog-filter-read-the-wrong-merchant.md) were refused from `postgres`, and a pattern that named a system's schema and then a merchant found nothing.
- `$1[1]` was a syntax error in a `PREPARE` that declared an array of an enum. "PREPARE takes a database's own types" shows it.

## What held

- Unread outputs under `DISTINCT`, set operations, grouping sets, windows, set-returning and volatile functions, positions in `ORDER BY`, whole rows, `LATERAL`, outer joins, writes, and strings that look like the marks.
- A view's condition before its reader's, and `FOR UPDATE` over every kind of join and key.
- No oid of a relation or a function read or changed another merchant. psql's `\d` commands and the dumps are as before.
- The collation of `name`, new labels, and the new order of `ALTER TABLE`'s checks.

## Still refused, though the build before answered

From `postgres`, unless the query names one schema: a condition that joins a schema's name to a table's, as in `to_regclass(schemaname || '.' || tablename)`, a subquery that hands such a name on, a join of
schemas as rows, and a string in a query on a view of the catalogs. The session cannot tell these from a search for another merchant. All work on the database's own connection.
So is `FETCH` after any changed row, if the cursor locks a view.

The oid of a type [can still be misread](bug-an-oid-was-read-in-another-merchant.md). We weighed refusing `pg_type` where a catalog query had given the number for another merchant. But a driver learns
oids in just that way, so a pool would fail on ordinary results, and a number from another connection would still pass.
