# The feed lost a TRUNCATE before a rename

Kind: bug. Area: history. Status: fixed.

An independent test of the connectors, run by a model, truncated a table, renamed it and truncated it again, in one transaction. The feed named only the new name, so a subscriber kept the old one's rows.

History does not say where one TRUNCATE ends, so those with no row between them are sent as one. That named each oid once, after its latest description.

The message is now sent both before and after such a table is described under another name. Each time it names all the tables, since a subscriber refuses a parent without its children.
The first fix sent only those gathered so far, which parted a parent from its child if the second TRUNCATE listed the renamed table between them.

The test is `a_table_is_truncated_under_each_name_that_it_was_truncated_by`.
