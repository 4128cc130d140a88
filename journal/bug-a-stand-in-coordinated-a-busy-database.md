# When a paused node came back, its busiest database's backlog stalled bystanders for over a second

Kind: bug. Area: committing. Status: fixed.

**How it showed.** `the_busiest_coordinator_is_paused` missed its second with seed 13, by 29 ms. It had been so before the latest fixes too: 3 seeds of 100 failed then, and 2 of 100 now.

**The cause.** Gateways forget the route to a node that has been silent for long, and send its payments to a stand-in, which would take the database over. When the owner came back first, the stand-in
went on coordinating hundreds of them. Each held the busy database's lock for a round trip, where its owner holds it for none, and each waited in that queue with another merchant's lock in its hand.

**The fix.** After opening a plan's databases, a coordinator hands the plan back if the busiest is warm and turns out to be elsewhere, as it already did after a refused lock. That costs such a payment one more call.
Seeds 13 and 94 fell from over 1 s to 0.6 s.

**What did not work.** We first blamed the database's heat, which falls during the pause. Keeping it high cured seed 13, and broke two others.

**The test.** `a_stand_in_hands_its_payment_back` steers into that, and fails every time without the fix.

## A payment that was slow to open got 40001

**The cause.** The plan was handed back however long its databases had taken to open, and after 4 s the gateway no longer tries again.

**The fix.** A coordinator keeps a plan whose time is up, and a gateway always sends on one that was handed back.

**The test.** `a_payment_that_is_slow_to_open_is_not_handed_back`.
