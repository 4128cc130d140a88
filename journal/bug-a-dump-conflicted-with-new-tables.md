# A plain dump got 40001 when another session created a table

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** In a cluster without roles, nearly every `pg_dump` failed beside sessions that made temporary tables.

**The cause.** Each read of `pg_roles` asked whether the roles' database exists. To answer for an absent one, the transaction moved to the present, and compared all its reads of the catalogs.

**The fix.** A transaction that has already been told about those names gives the same answer, and stays where it is.

**The test.** `a_reader_that_asks_again_whether_a_database_exists_keeps_its_snapshot`, in `crates/sim/tests/crossed/cases.rs`.
