# A slot outlived its database

Kind: bug. Area: history. Status: fixed.

An independent test of the connectors, run by a model, found that a dropped merchant's slot stayed in `pg_replication_slots` on `postgres`, and could not be dropped. Only a later database of that name deleted it.

`DROP DATABASE` now deletes its slots in its own transaction. That costs every drop one read. Checking each slot's database when they are listed would have a monitor open them all.

The test is `a_databases_slots_go_with_it`.
