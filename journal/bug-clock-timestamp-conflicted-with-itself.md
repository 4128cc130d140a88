# clock_timestamp() conflicted with itself

Kind: bug. Area: committing. Status: fixed.

An independent test of the core, run by a model, sent two inserts that return `clock_timestamp()`, with a savepoint between them. They got the same time, and COMMIT got 40001 after any other write.

The clock began again with each run, and a replay groups statements differently. It is now part of the note on the transaction's private image. The test is `a_replay_reads_the_same_clock`.
