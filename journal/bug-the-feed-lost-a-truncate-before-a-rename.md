# The feed lost a TRUNCATE before a rename

Kind: bug. Area: history. Status: fixed.

An independent test of the connectors, run by a model, truncated a table, renamed it and truncated it again, in one transaction. The feed named only the new name, so a subscriber kept the old one's rows.

History does not say where one TRUNCATE ends, so those with no row between them are sent as one. That named each oid once, after its latest description.

What has been gathered is now sent before one of its tables is described under another name. The other tables are named again afterwards, since a subscriber refuses a parent without its children.
It can still refuse the first message, if the second TRUNCATE lists a further parent before the renamed table, and that parent's child after it. That is an error, and no loss.

The test is `a_table_is_truncated_under_each_name_that_it_was_truncated_by`.
