# A function that claims through a join conflicts with a new job

Kind: bug. Area: committing. Status: open.

This is the price of [a sound replay](bug-a-claim-can-still-miss-free-rows.md). a3d88760 and PostgreSQL commit these, and nothing wrong is stored.

An open transaction calls a function that writes, and returns the job that it has claimed. A job comes that it would now take, and COMMIT gets 40001. That happens if its query has a join or a subquery, if one of that query's variables has changed, or if the transaction had changed that table's rows before it searched them.

We tried letting a join keep to its rows unless the transaction had written its other tables. An independent test, run by a model, then stored a wrong bill. Left to try: look the passed row up in the first run's snapshot, and skip it only if it was not there.

The test is `known_bug_a_function_that_claims_through_a_join_conflicts_with_an_urgent_job`.
