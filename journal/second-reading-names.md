# A second reading of the fixes to names

Kind: check. Area: testing. Status: done.

Some 340 cases were put to a pool on `postgres`, to PostgreSQL 15 with a schema for each merchant, and to the build from before the fixes. After each, both merchants' rows,
sequences and definitions were compared. Another 40 were tried by a role that may write one database, read a second and not see a third, from `postgres` and from its own.

**What held.** No statement changed or dropped anything in a database that it did not name, and none got round a right. The cases had names in every place of a
definition, in strings of each kind and in parameters; functions called from views, checks, defaults and indexes while the path led elsewhere; the path changed
under prepared statements, cursors and savepoints; and DROP DATABASE in disguise. By reading, a change of path between Bind and Execute is refused, and `naming::explain` only
ever turns one error into another, so it can mislead but not let anything through. All 13 of `./test applications` passed.

**What broke,** each with a file of its own: filters on a schema that chose no database, numbers taken for oids, a search path of NULL, and a temporary schema's own name.

**What was left,** all of which has files of its own by now. Two bugs had tests that were expected to fail: a schema that only a subquery or a row names, and an oid used after a statement on another database.
These only give errors where PostgreSQL answers:

- A view or a check whose function has unqualified names and no `SET search_path` fails with 42P01 or 42883 while the path leads to another merchant. PostgreSQL would use that merchant's.
- An alias called `public` is refused from `postgres`.
- A database's own function beside `pg_backend_pid()` or an advisory lock is not found, as before.

`1::values.amount` is accepted where PostgreSQL wants quotes. It means the database `values` and no other, so it stays.

**The changed tests.** In `scan.txt` each changed line only gains `public.`, with two exceptions that are both right: names in strings are now lifted whole, and `m1.a` beside
a common table `a` is no longer refused, which the pool's test compares with PostgreSQL. `support/mod.rs` sets what a session would, and `pair.rs` only moves two connections
into a function. None is weaker.

`pool.rs` does compare all four databases after every statement, refused ones too, and a refusal of the comparison itself fails it. Its seeds are fixed, it has one
client at a time and no time limit, and 40001 is retried for ten seconds. Only a change of owner, which skips a sequence's values, could fail it by chance. It did
not look at the rows of `made` and `shown`, or at whose type a new column has, which is where a wrong function or type in a definition would show. Now it does.
