# Releasing a key deleted the rows that referred to it

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of foreign keys to other databases, run by a model. No release had them.

The manual says that a stand-in refuses to give up a key that is in use. But the constraint kept its `ON DELETE CASCADE` or `SET NULL`, and acted on the stand-in's row. Every action towards a stand-in is now RESTRICT. The test is `releasing_a_key_that_is_in_use_changes_no_row_whatever_its_action`.

The same test found that a write which joins another database got 40001 at every try, if it used a new key. Leave to ask for keys was added in one caller of `may_be_asked`, and not in the other. It is now in that function: see `a_write_that_reads_another_database_gets_its_key`.

It also stored an orphan. A `date` key was widened to `timestamp`, and a new merchant's stand-in got the new type while the register kept the old. Keys travel as text, so the register checked only the day.
A stand-in now takes its column from the register, and a key of an unlike type gets 0A000. That also mends a renamed column: see `a_stand_in_reads_a_key_as_the_register_does`.

And a stand-in was published by `FOR ALL TABLES`, which stopped a subscriber that lacked it. It no longer is: see `no_stand_in_is_published`.

Three needless errors stay, in docs/limits.md. Keys are fetched once, for the transaction's snapshot, so a COMMIT whose run on the tip needs another gets 40001. That meets a migration on a busy table, and a whole transaction whose key comes from a busy row. And stored code cannot fetch at its own `SET CONSTRAINTS`.
