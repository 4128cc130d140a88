# A replay skipped rows that nobody had locked

Kind: bug. Area: committing. Status: fixed.

An independent test of a3d88760, run by a model, had a trigger take a voucher with SKIP LOCKED once a customer's credit ran out. Two transactions each used part of the credit. Both committed, no voucher was spent, and the customer was suspended.

The first one's trigger had not needed a voucher when it first ran. COMMIT ran it again, and a replay let SKIP LOCKED have only the rows that the first run took.

Now only a query that took rows keeps to them: see [what a replay may skip](what-a-replay-may-skip.md).

The tests are `a_replay_that_goes_another_way_skips_no_free_row` and `one_statement_stores_nothing_that_rests_on_skipping_a_free_row`.
