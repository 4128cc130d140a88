# A dump emptied the fleet's publication

Kind: bug. Area: sql. Status: fixed.

An independent test of the connectors, run by a model, found that `pg_dump` of `postgres` wrote such a publication without its databases and tables. Once restored, it sent nothing of any merchant, and gave no error.

`pg_dump` builds that statement from flags, so it cannot be made to write the option. `pg_publication` now hides these from a read-only transaction with an empty search path. After a restore, a consumer gets 42704 until the publication is made again.
Refusing the dump would have stopped dumps that work today.

The test is `a_dump_has_no_publication_of_the_fleet`.
