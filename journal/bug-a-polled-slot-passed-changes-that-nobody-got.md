# A polled slot passed changes that nobody got

Kind: bug. Area: history. Status: fixed.

An independent test of a3d88760, run by a model, found that `pg_logical_slot_get_binary_changes` lost a batch for good when the owner of `pg_slots` died.

The call stored the slot's position, and dropped its rows if that write's outcome was unknown. Any later failure of the statement did the same, such as a cancel or a result that was too large.

The position is now stored last, once the statement has its answer, and nothing fails the statement after that. Every write to a slot is sent again until its outcome is known, for up to 30 s.
If even that fails, the rows come with a warning that they may come again. This also frees slots that stayed `active` for an idle session after a failover.

The tests are `polling_consumers_get_each_change_once_while_the_slots_owner_dies` and `a_statement_that_fails_after_its_fetch_leaves_the_slot_where_it_was`.
