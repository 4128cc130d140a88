# RETURNING locked nothing in a pipeline after an unnamed COMMIT

Kind: bug. Area: sessions. Status: fixed.

An independent test of transactions, run by a model, sent `COMMIT AND CHAIN`, and then a pipeline of an UPDATE with RETURNING and an advisory lock. A second worker took the same job, and the first got 40001.

The session [looks ahead](bug-returning-in-a-first-query-locks-nothing.md) for the end of the block. It took each Bind for the statement that had its name at that moment, and the unnamed one was still the COMMIT.

A Bind now counts so only if no Parse of its name comes before it.

The test is `returning_locks_its_row_in_a_pipeline_that_follows_an_unnamed_commit`.
