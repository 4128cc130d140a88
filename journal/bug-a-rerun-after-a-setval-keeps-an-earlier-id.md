# A rerun after a setval keeps an earlier id

Kind: bug. Area: committing. Status: fixed.

An independent test, run by a model, found it with no fault. e8630075 has it too. A whole transaction calls `setval`, updates a row and inserts an entry with a serial id. It conflicts over something else, and runs again.
Its entry then has a lower id than those of others who updated that row in between. The balance is right, and nobody gets an error.

A `setval` must not be made twice, so the second run is given all the first one's reservations: `node/src/gateway/reservations.rs`. It takes its locks anew, and no check knows that its values are older.

## The fix

Before a value is given again, the gateway asks where its counter stands. The new run has its locks by then. If the counter is where the first run left it, nobody has drawn since, and the value is as good as a new one. Otherwise the run draws afresh.
It does not ask if every statement so far is a query that changes and locks no rows. So `setval('s', 100); nextval('s')` still gives 101, and `setval('s', nextval('s') + 99)` still commits beside others who draw.

We did not simply hand on less. To drop every value after the last `setval` misses those before it. To drop all would give 40001 to each rerun of `INSERT ...; setval(..., max(id))`, even with nobody else there.
Only the owner knows whether rows have been changed, but to say so would have changed a message that every draw sends. So the gateway goes by the statements' words, and counts any function that is not built in as a change. It does not see one that a view calls.

## Cost

One more request to the owner for each value that is given again. If others have drawn, and a later `setval` is of that sequence or rests on that id, the transaction gets 40001: the `setval` has been made, and cannot be made again.

The test is `a_transaction_that_runs_again_after_a_setval_keeps_its_ids_in_order`. It has three kinds of `setval` in three places, after three kinds of change, with and without a rival. Its mistake is `keep-overtaken-ids-after-a-setval`.
