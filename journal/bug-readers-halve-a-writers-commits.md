# Readers that write elsewhere halve a writer's commits

Kind: bug. Area: committing. Status: open.

A review of a3d88760's tests, by a model, found that a comparison with a lone writer had been dropped. One connection [made 212 commits where it made 393 alone](revising-answers.md), beside ten transactions that read its database and wrote another. No write took 250 ms.

Such a transaction appends an empty prepare where it only reads, so each later write there waits for its decision: two round trips to the bucket for one.

No fix has been built. Without that prepare, a transaction could carry an undecided write to another database with no dependency on it. By our reasoning it cannot be dropped even on a settled tip: a later write there could be acknowledged and read, and that reader then miss the earlier transaction in its other database. Readers could also be paced, at the price of refusing them.

The test is `known_bug_readers_that_write_elsewhere_halve_a_writers_commits`.
