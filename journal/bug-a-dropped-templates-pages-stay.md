# A dropped template's pages stayed after its copy had let go

Kind: bug. Area: history. Status: fixed.

**Found by** `storm_of_lives`, in one seed of about 1,100. A dropped template's expiry was sparing its pages for a copy when every node restarted. The copy was then dropped and its pin deleted, but no node looked at the template in the next ten minutes.

**Cause.** While an expiry ran, its database was marked as having nothing due, and a try to close it put that in its record. If the record was stored just then, no successor would ever look again.
A first test held an expiry up and killed its node, and passed without any fix. The present one also has the directory stored meanwhile, for a new neighbour. It shows the storm's symptom, but the seed itself no longer takes the same course.

**Fix.** A database stays due until its expiry has ended. The test passes with that alone. And a record that names no time at all now counts as due, which mends those that are stored already.

**Tests.** `a_dropped_template_is_erased_though_its_node_died_in_the_middle_of_its_expiry` and `a_dropped_template_is_erased_though_its_record_names_no_time_to_look`.
