# A very large database's trees kept deleted rows

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of erasure, run by a model. Above 96 GiB, copies of deleted keys stayed in the unused parts of an index's interior pages, and above 608 GiB in other pages.

**Cause.** Those parts are zeroed as a page is written, going by its first byte. In so large a file, a page of a long value can begin with the same byte. No closer look at the page would do, since a client chooses a long value's bytes.

**Fix.** A purge walks the trees from the schema, as far down as their kind of page is in doubt. Under the lock it follows the same way again, and clears only the pages that are still at its end, with the ends of their long values.
Those that have moved are left to another walk.

**Cost.** Nothing under 96 GiB. Above that a purge reads the pages in doubt, which from 800 GiB are all.

**Tests.** `a_walk_leaves_no_deleted_row_in_the_trees_of_a_large_file` and `a_page_that_has_left_its_tree_since_the_walk_is_not_touched`. They use a real file whose length is overstated.
They replace a test that asked for such a page to be cleared as it is written, which cannot be done safely. No node has purged a database of that size.
