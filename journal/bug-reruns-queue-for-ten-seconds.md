# Reruns on a busy database wait over 10 s for an answer

Kind: bug. Area: sessions. Status: fixed.

**Fixed** by [revising answers](revising-answers.md). Its test is now `transactions_that_run_step_by_step_do_not_queue`. The rest is as it was written before that.

**How it showed.** Once [`chaos` was held to its bars](tests-as-strict-as-the-promises.md), every run missed the 5 s in which a whole transaction must be answered, and it needs no fault.
With 40 clients on 12 databases, a quarter of the transactions that have a ROLLBACK TO took 5 to 14 s in one run. The other whole ones took 1.7 s at most.
Amid a pause of a node, the slowest has twice taken over 33 s.

**The cause.** Each that [runs again](bug-whole-transactions-conflicted.md) has its databases to itself for several round trips of the bucket, and the waiting writers go between one and the next.
So a database gets through only a few a second. The workload offers its busiest one more, and they queue [for up to 10 s](bug-reruns-had-no-deadline.md).

**Why it is not fixed.** Refusing them sooner would meet this bar by breaking the promise that a whole transaction never conflicts, so we did not try that. Meeting both takes reruns that do not wait
for the bucket at each step.

**The test.** `known_bug_reruns_queue_for_longer_than_an_answer_may_take`. `chaos` shows these in a column of their own, holds them to the same bar, and so exits with 1.
