# A dropped template's pages stayed after its copy had let go

Kind: bug. Area: history. Status: open.

**Found by** `storm_of_lives`, in one seed of about 1,100. A dropped template's expiry was sparing its pages for a copy when every node restarted. The copy was then dropped and its pin deleted, but no node looked at the template in the next ten minutes.

**Likely cause.** While an expiry ran, its database was marked as having nothing due, and a try to close it put that in its record. If the record was stored just then, a successor would never look again.

**Tried.** A database now stays due until its expiry has ended. But a test that held an expiry up and then killed its node passed without that change too, so the cause is not proven. The seed no longer takes the same course, and no test shows the bug.

**Left to try.** Assert in the simulator that no stored record of a database with leftovers lacks a time to look again.
