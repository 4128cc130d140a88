# The storms' limit fell from 30 s to 20 when one of two faults ended

Kind: bug. Area: testing. Status: fixed.

**How it showed.** Seeds 7024808 and 7059450 of `storm` on a89d946. In each, two nodes had failed at once, one of them had come back, and a client had waited for 20 s.

**Cause.** In the second, [the judge was slow](bug-errors-kept-a-judge-from-its-verdict.md), which is mended. But the check was wrong too. The promise is 30 s when two nodes fail at once,
and it looked only at the faults of the moment. So a wait of 21 s was in time until a node recovered, and too long from then on.

**Fix.** No wait may pass 30 s, and none may pass 20 s counted from when there were last several faults. Under one fault, and while there are several, the limits are as they were.

**Test.** `a_sleeper_wakes_while_its_recovery_owner_is_stuck` takes a lease and a stall in a row, as `the_recovery_owner_of_a_sleeper_is_stuck` does in the 30 s that it is allowed.
