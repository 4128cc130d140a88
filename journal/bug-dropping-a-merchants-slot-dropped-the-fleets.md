# Dropping a merchant's slot dropped the fleet's

Kind: bug. Area: history. Status: fixed.

An independent test of a3d88760, run by a model, found that `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = 'm1'`, sent to `postgres`, dropped the fleet's slot of that name.

That view lists every database's slots, but a function is given only a name. A statement that reads the view is now refused, with 55000, if it uses a name that another database's slot has.
Showing those as `m1.warehouse` would also work, but would change what monitoring queries find.

The test is `a_merchants_row_of_the_list_does_not_name_the_fleets_slot`.
