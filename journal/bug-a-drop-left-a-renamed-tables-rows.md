# A drop left a renamed table's rows at the subscriber

Kind: bug. Area: history. Status: fixed.

It was a lead from an independent reading of the feed, by a model. A transaction renamed a table, wrote it and dropped its database. The fleet's TRUNCATE had only the last name, and could have one name twice.

Tables were told apart by their ids, and a consumer goes by names. A drop now empties each name once: those from before its transaction, and those under which that sent rows.

The test is `a_drop_empties_each_name_that_its_transaction_has_known_a_table_by`.
