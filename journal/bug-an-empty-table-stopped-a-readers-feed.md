# A copy's empty table stopped a reader's feed

Kind: bug. Area: history. Status: fixed.

A model found it by reading the fix that sends copies. A role with only SELECT got 42501 for good once a database was copied or dropped that had a published table with row security, even an empty one.

Rights were checked when a table was described, and those two describe every table. They are now checked at each row.

The test is `a_copy_without_hidden_rows_stops_no_reader`.
