# A rerun after a setval keeps an earlier id

Kind: bug. Area: committing. Status: open.

An independent test, run by a model, found it with no fault. e8630075 has it too. A whole transaction calls `setval`, updates a row and inserts an entry with a serial id. It conflicts over something else, and runs again.
Its entry then has a lower id than those of others who updated that row in between. The balance is right, and nobody gets an error.

A `setval` must not be made twice, so the second run is given all the first one's reservations: `node/src/gateway/reservations.rs`. It takes its locks anew, and no check knows that its values are older.

No fix has been tried. One would hand on only the values that were drawn before the last `setval`, and give 40001 if one of those follows a change and has been overtaken.

The test is `known_bug_a_transaction_that_runs_again_after_a_setval_keeps_an_earlier_id`.
