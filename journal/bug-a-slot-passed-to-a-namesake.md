# A slot passed to a dropped role's namesake

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, found that a role which was dropped and created again could read and drop the old role's slots. A slot knew its role only by name.

It now has the role's key too, by which databases tell namesakes apart. That is a new column of `pg_slots`, which the last release ignores. An older slot gets its key when its role next takes any slot.

The test is `a_slot_does_not_pass_to_the_next_role_of_its_name`.
