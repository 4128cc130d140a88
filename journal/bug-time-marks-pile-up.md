# Time marks pile up while nothing can be deleted

Kind: bug. Area: history. Status: open.

**This is open.**

**How it shows.** With every delete of a [time mark](bug-now-holds-a-write-after-a-restart.md) held up, three clients that kept asking for `now()` left 2,238 marks in two minutes. No node was replaced and no database waited.
But each listing of the heartbeats reads them all, so `now()` fell from 24 answers a second to 15. Within 20 s of the first delete, one mark was left. We did not try hours, after which listings would take seconds.

**What we considered, and did not build.** A node could store no mark until the old ones are gone. Then `now()` would fail whenever deletes do, which is worse for all but a very long fault.

**The test.** `known_bug_time_marks_pile_up_while_nothing_can_be_deleted`.
