# The oid of a type was looked up in another merchant's catalog

Kind: bug. Area: sql. Status: fixed.

**How it showed.** From `postgres`, a client learnt the oid of `shop.status`, got a result with `mill.status` in it, and asked `pg_type` about the oid. It heard of the enum of `mill`.
So did a client that had learnt the oid on another connection of its pool. A driver that kept what it had looked up took the labels of the first merchant for those of every other.

**Cause.** [Other oids are moved](bug-an-oid-was-read-in-another-merchant.md) by a hash of their database's name, but those of types were not, so every merchant had the same ones. The session guessed from
who had given the number last. No guess can be right for a number from another connection.

**Fix.** Types are moved too: enums, domains, composites, the types of rows, and the arrays of each. Every id now has three moved oids in a row, for itself, its type and that type's arrays.
Plans and prepared statements keep the counted oid, so they are still shared, and a prepared statement still follows the path to another merchant's enum. The oid is moved where it leaves: in the catalogs' rows,
in builtins' results, in descriptions, and in the header of a binary array. It is moved back in builtins' arguments and in a parameter's declared type, and the owner refuses another database's.
The header of an array that comes in is checked only for the system's types, as in PostgreSQL 15. The session remembers the last 256 types that it has described, so a driver's lookup finds its database.

`citext` has one oid everywhere, and was looked up where the path led, which may lack the extension. It is now looked up in the database that described it last.

That leaves only the oids of defaults unmoved. They are refused unless the query names its schema, and the session's guessing is gone.

**Cost.** A driver looks each merchant's enum up once on each connection, as it would for PostgreSQL's schemas. A parameter that is declared with one merchant's type is refused in another's database,
where PostgreSQL would find a mismatch. Moved oids lie three times as wide, so a connection that has read 64 catalogs refuses the oids of about one database in 500 as too close to another's, where it was one in 1,600.
An oid from another connection can still be mistaken if the two databases' numbers overlap, which with a hundred objects each is one pair in 700,000. No stored or peer format changes.

**Tests.** `the_oid_of_a_type_means_one_merchants_wherever_it_was_learnt` and `a_driver_finds_each_merchants_own_type_and_its_statements_follow_the_path`. `a_driver_finds_the_type_of_an_extension_that_the_paths_database_lacks` is for `citext`. They replace a test which expected two merchants' enums to have one oid.
