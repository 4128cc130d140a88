# A lost slot served a consumer that was ahead of it

Kind: bug. Area: history. Status: fixed.

An independent test of a3d88760, run by a model, found that a subscriber carried on after a restore, and kept payments that the database no longer had.

Only the position that the consumer asked for was held against the history. The slot's own is now checked too, when a stream begins beyond it and when it is advanced.

The test is `a_lost_slot_stays_lost_for_a_consumer_that_is_ahead_of_it`.
