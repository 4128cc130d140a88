# The client's node scans, and only the owner parses

Kind: decision. Area: sql. Status: current.

**Problem.** A pooled connection reaches 40,000 databases by qualified names, often with literals inline, so nearly every text
is new. The node must find the one database that a statement names, and the owner must find a cached plan.

| Measured by `cargo run --release -p front --example session_cost` | µs a statement |
|---|---|
| sqlparser, building the tree only | 5.1 |
| **Our scanner: split, find the database, write the template, lift the literals** | 0.48 |

With the parser we would also have had to walk the tree and print it again. We did not try a cache by text in front of either:
with inline literals it would never hit, and for the other styles it could save half a microsecond at most.

**The price** is a little grammar of our own, to tell `m1.t` from `alias.column`: where tables stand, and which common tables are
in scope. `crates/sql/tests/scan.txt` has the cases. A qualifier that it misses is an error at the owner and never another
merchant's data, since a statement only sees the pages of the database that it was sent to.

One case could have been a wrong answer. In `WITH t AS (...) SELECT * FROM m1.t`, removing `m1.` makes the name mean the common
table. That is refused.

A literal is lifted only after a token that we know may precede a value. The opposite rule, a list of places not to lift, would
break on every type name that we forgot, as in `DATE '2027-01-31'`. Forgetting a place under our rule costs only a plan.

## Catalogs

Each database has its own catalog, but psql's `\d m1.t` asks "the" catalog for a schema by name and then for details by oid. Sent
to the search path's database it would find nothing, and SQLAlchemy's `create_all` would then try to create tables that exist. So
the scanner notes which schema a catalog query filters on, and the session stays with that database for the queries by oid.

`\l` lists the bucket's 256 folders and asks each name's owner, because a dropped database keeps its leases. With 2,002 warm
databases on one node at 20-80 ms, `SELECT count(*) FROM pg_database` took 0.33 s. Cold ones must each be opened, which we have
not timed. A directory object would be quicker to read, but every CREATE DATABASE would have to write it.
