# Pages that were staged for a name that never committed stayed for ever

Kind: bug. Area: history. Status: fixed.

**Found by** an independent test of a3d88760, run by a model, from reading. A large first transaction uploads its pages before its entry is logged. If its node died in between, the name had no snapshot.
Expiry needs one to call anything garbage, and no DROP could reach a database that had never existed.

**Fix.** The look at a name without manifests also lists its uploads. If there are any, the name gets an empty snapshot, and the usual rule deletes them. That is one more LIST for each look at such a name, and those double their gaps.

A transaction across databases that is cancelled during that upload, on a node that lives on, [is looked for too](bug-expiry-waited-for-others.md).

**Test.** `the_pages_of_a_first_transaction_that_never_commits_are_erased`, and the mistake `first-uploads-stay`.
