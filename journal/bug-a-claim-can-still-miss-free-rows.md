# A claim still missed free rows at COMMIT

Kind: bug. Area: committing. Status: fixed.

An independent test of [the fix for dropped claims](bug-a-replay-dropped-a-claim.md), run by a model, billed three units and reserved one. a3d88760 does the same.

The query took rows with SKIP LOCKED, and read how many or which from another table, which then changed. COMMIT's run that takes every free row failed, since it needed more values of a sequence, or gave another statement a different job. COMMIT fell back on the run that keeps to its rows, whose checks saw only the query's arguments and its count.

In a write, a search may now pass over a free row only if it involves one table, once, or if its rows go straight to the client. Any other takes the row, and the transaction gets 40001 if its answers then differ. That [refuses some workers](bug-a-claim-through-a-join-conflicts.md).

The test is `a_claim_does_not_keep_to_its_rows_once_its_subquery_wants_more`.
