# Time marks pile up while nothing can be deleted

Kind: bug. Area: history. Status: open.

**This is open.**

**How it shows.** With every delete of a [time mark](bug-now-holds-a-write-after-a-restart.md) held up, three clients that kept asking for `now()` left 2,238 marks in two minutes. No node was replaced and no database waited.
But each listing of the heartbeats reads them all, so `now()` fell from 24 answers a second to 15. Within 20 s of the first delete, one mark was left. We did not try hours, after which listings would take seconds.

Listings have since come to begin 20 s before the latest mark, so they no longer read them all. The objects still pile up.

**Tried.** A node stored no mark until its try to delete the old ones had ended. Then 99 of 200 calls of `now()` failed after 10 s, and 101 marks still piled up, since a delete is given up in the end.
Waiting for the delete itself would fail `now()` for as long as deletes fail. Neither is kept.

**Left to try.** One key for each node, which it overwrites. A listing would no longer show the moment, so a node that joins would have to read every node's key, and the format would change.

**The test.** `known_bug_time_marks_pile_up_while_nothing_can_be_deleted`.
