# A racing clock floods a scarce bucket

Kind: bug. Area: bucket. Status: open.

Found by the simulator, in seed 5956 of `storm_of_errands`. The other 6,399 pass.

**How it shows.** The bucket serves about 100 requests a second to four nodes. For ten seconds, the sequencer's clock runs 15 times too fast. A payment at a healthy node is then refused for over 20 s.

**Cause.** Flow control counts by the node's own clock, so that node repeats its requests 15 times too soon. It took four fifths of all that the bucket served, and the queue lasted until five seconds after the fault. Payments went on four seconds after that.

**What is left to try.** No fix has been tried, and we do not know whether a3d88760 has it. A node could notice that its clock outruns the bucket's dates, and slow its repeats by as much.

**Test.** `known_bug_a_racing_clock_floods_a_scarce_bucket` runs that seed, which `long_storm::storm_of_errands` leaves out until this is fixed. Any change to a node deals it anew. It then needs a story that steers into the fault, and the sweep gets its seed back.
