# Releasing a key deleted the rows that referred to it

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of foreign keys to other databases, run by a model. No release had them.

The manual says that a stand-in refuses to give up a key that is in use. But the constraint kept its `ON DELETE CASCADE` or `SET NULL`, and acted on the stand-in's row. Every action towards a stand-in is now RESTRICT. The test is `releasing_a_key_that_is_in_use_changes_no_row_whatever_its_action`.

The same test found that a write which joins another database got 40001 at every try, if it used a new key. Leave to ask for keys was added in one caller of `may_be_asked`, and not in the other. It is now in that function: see `a_write_that_reads_another_database_gets_its_key`.
