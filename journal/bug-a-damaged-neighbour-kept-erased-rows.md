# A damaged database kept its neighbours' erased rows in a dead node's log

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. One database lost its manifest, and its node died. Another database of that node was dropped, and its rows stayed in the log for as long as the first was damaged.

**Cause.** A sealed log was deleted only whole, once each of its databases had a later snapshot. A damaged one never gets that.

**Fix.** After ten rounds of asking, about five minutes, the log is *trimmed*. The entries of those that still wait are copied to a new segment, a new final truncation point names only that, and the rest is deleted.
An object that cannot be read stays if one of them needs it. A reader whose index is older misses a segment, and then looks for a later point. It waits for format 13, since an earlier build takes every later point to be empty.

An independent test of that fix, run by a model, flipped one bit in one database's frame. The whole segment then stayed, with its neighbours' rows. It is now stored again with zeros in all but its index and the unreadable chunks,
once two reads agree. Its earlier version still mends it: `a_damaged_frame_keeps_no_rows_of_its_neighbours_in_its_segment`. If the index is what is damaged, nothing says which bytes are whose, and all stay.

**A running node's log** kept a segment whole in the same way. Once at most 256 databases have kept one for ten minutes, the compactor reads their entries back and stores them as a new segment.
Snapshots come sooner than that, so a healthy node pays nothing: `a_living_nodes_segment_keeps_no_erased_rows_beside_a_database_with_no_snapshot`.

**Two more ways in which erased rows stayed.**

- An expiry counted as finished though the bucket had refused some DELETEs. They were tried again only from memory, so a restart put them off until the next look, up to a day later. It now counts as unfinished.
- The unused parts of pages were not zeroed at all above 96 GiB, where an overflow page's first byte nears that of an index's interior page. But leaves have higher numbers, and each kind now has its own bound:
  608 GiB for an index's leaves, and 800 GiB for a table's. [A walk from the roots](bug-a-large-databases-trees-kept-deleted-rows.md) clears the rest.

**Tests.** `a_damaged_database_keeps_no_rows_of_its_neighbours_in_a_dead_log`, the mistakes `log-goes-only-whole` and `trimmed-too-far`, `models/trimming.py`, and `a_gap_is_cleared_unless_the_page_could_be_part_of_a_long_value`.
