# An answer that has not been sent is revised, and precedence is gone

Kind: decision. Area: sessions. Status: current.

## The problem

A transaction that arrives whole runs step by step if it has a cursor, a late advisory lock, a read of the past or a failure under a savepoint. On a busy row its COMMIT then conflicted, and it
[ran again with precedence](bug-whole-transactions-conflicted.md), while its databases' other writers waited. That allowed five commits a second, and needed guests, passes, renewals and seven constants.

| Option | Why not |
|---|---|
| Row, table or database locks in its place | [They miss plain reads, or are precedence under another name](row-locks.md#what-is-left) |
| Run cursors and failures at the owner | Each of a dozen causes of a step needs its own cure, and advisory locks and the past have none |
| Commit with fresh answers, and then have the session read its messages again | Whatever the session does itself would happen twice, and after the commit |
| **Commit with fresh answers, and write just their replies again** | Built |

## What was built

A session goes by little of an answer: its columns, whether and how it failed, and what it drew from sequences. That is its *outline*. While the replies have not left, any replay may give other rows, another count, other notices (from format 13 on) or
other words for an error, so long as the outline is the same. The session keeps where each such reply lies, and writes it again. A cursor's moves are repeated over its new rows.
So the client gets the answers of the run that committed, as it would from a whole transaction. Nothing about committing changed, so there is no new model.

| | With precedence | Now |
|---|---:|---:|
| 32 clients update one row and fetch from a cursor, commits a second. Three real nodes of dev builds, on a busy machine | 5.6 and 5.5 | 169, in one run |
| 200 such transactions at once, across two databases, on the simulator's clock | Some got 40001 after 10 s | All commit in 0.5 s |
| A step of seconds, or a row that the role may only read | 40001 | Commits |

## What it costs

- If the outline changes, the transaction runs again as before, but now with nothing to keep the row still. So one conflicts for good if a busy row keeps changing its settings, its number of draws or its failures.
- A `setval` whose argument comes from a busy row now conflicts whenever its transaction goes step by step. It did only if it also waited for an advisory lock.
- Readers' transactions that used to be held back now commit, and each makes that database's writers wait for a decision, as whole ones always have. One writer made 212 commits in 20 s beside ten such readers, and 393 alone.
  The test that demanded two thirds now demands as many as beside whole readers, and a longest wait of 0.25 s where it allowed 1.25.

## What went wrong

Answers were at first revisable only if they had been vouched for. But a PREPARE after a definition runs the earlier statements with early counts, and `a_whole_transaction_never_conflicts` failed in 4 seeds of 16.

## Still open

The two cases above, and a transaction whose replies have had to leave. `sim/tests/conflicts.rs` has the `setval` and the replies, and the story `slow_reruns_end_in_time` has a setting.
