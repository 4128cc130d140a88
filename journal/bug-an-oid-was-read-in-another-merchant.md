# An oid was looked up in another merchant's catalog

Kind: bug. Area: sql. Status: fixed.

**How it showed.** From `postgres`, a client learnt the oid of `shop.orders`, ran a statement on `mill`, and asked `pg_class` about the oid. It heard of a table of `mill`.
`pg_dump -t shop.orders postgres` dumped whichever table of `public` had that oid. It is now refused, as `-n shop` is (`tools_find_by_oid_from_postgres`).
Among 40,000 databases, two had the same oid in `pg_database` with a chance of a third, and a search by it gave the first of them.

**Cause.** Each database counts its own ids, so merchants have the same ones, and a query by oid went to the database of the statement before it. Remembering who gave which
number is not enough: `\d shop.t` and then `\d mill.t` get the same one, and a pool may learn an oid on one connection and use it on another.

**Fix.** A client of `postgres` is shown ids that are moved up by a hash of their database's name (`sql/src/oids.rs`). The catalogs' rows and the builtins' results are moved, and the builtins'
arguments are moved back, so plans are still shared. The session sends a query by oid to the one database that it can be from, among the path's and the last 64 whose catalogs it has read, and
the owner refuses an oid that is not its own. Two databases whose numbers overlap (one pair in a million or so) are refused on a connection that has read both.

Where two databases or roles in a list have the same hash, neither keeps it, and a statement that has it among its arguments is refused. `pg_database_size` takes an oid only beside `pg_database`.

**Cost.** The oids travel with the statement, which changes the peer format. Nothing stored changes, but an oid that a client of `postgres` has put in a table no longer matches the catalogs, as after a restore.
A constant `'t'::regclass` costs one call, except as the argument of `nextval` and its kin.

Types were left out at first, and [have since been moved too](bug-the-oid-of-a-type-was-read-in-another-merchant.md).

**Tests.** `an_oid_means_one_merchants_object_whenever_and_wherever_it_is_used` and `an_oid_that_two_databases_share_stands_for_neither`.
