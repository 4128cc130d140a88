# A change of owner outlasts its bound, in a seed that does not replay alone

Kind: bug. Area: failover. Status: open.

Found by the simulator, in seed 1325 of `storm_of_past_databases`. The other 1,599 pass.

**How it shows.** The cluster begins with two nodes. While one is at fault, a payment at the other is refused for over 20 s, at last with "a change of owner is under way".

**Cause.** It has not been traced, and no fix has been tried.

**A second bug.** The seed passes when it is run alone, and fails in the same way whenever another has run in its process, as with `--seeds 1324..1326 --threads 1`. So something that a process does only once reaches the simulation. We suspect that a static is built on some statement's account.
Mend that first, since only `--seed` gives logs.

**Test.** `known_bug_a_change_of_owner_outlasts_its_bound` runs that seed, which `long_storm::storm_of_past_databases` leaves out until this is fixed.
