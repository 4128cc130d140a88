# An id was out of order after a takeover

Kind: bug. Area: committing. Status: fixed.

An independent test, run by a model, saw it once in 3,224 commits under 34 overlapping faults. A query string ran step by step over three databases, with a savepoint. Its last call updated a row and then drew.
It committed id 4834 after others had updated that row and drawn up to 4852. It drew just after that database was taken over, and took 9 s, while a node was cut from the bucket. The balance was right.

## Finding it

We guessed that a step which is sent again to a new owner keeps its reserved values. `a_step_that_outlasts_its_owner_keeps_no_id_from_before` kills the owner at 40 moments, and passed with and without a change for that, so we dropped the guess.
That was a mistake: the window lies between two messages, and moments 10 ms apart miss it.

No storm checked the order of ids. `ids_follow_balances_in_a_storm` does, and found ids out of order in 4 of 600 seeds.

## The causes

COMMIT asked whether the transaction holds [its locks](bug-a-blind-update-puts-no-ids-in-order.md) now. A value is in order only if they have been held ever since it was reserved. Reading the code for that rule gave five ways to break it. We did not trace each seed to one.

| The value is older than the lock | Now |
|---|---|
| The lock is lost between a step's shortage and its second run, which queues for it again. This fits the report | A draw that finds one of its locks not yet held gives up the unused values. The step takes the lock and reserves anew, and its client sees no error |
| That second run changes another row than the first, since a rival has made the row of an upsert, or a made-up value chose the row. It needs no fault | The same. Values that were used before that point stay, so the runs converge |
| The lock is lost after a step, and a later step takes it again | That step gets 40001 |
| COMMIT judged only the last value of each sequence, so a later draw hid a rival's. It needs no fault | A gap between the transaction's own values counts too |
| `ON CONFLICT DO UPDATE SET stamp = nextval(...)` reserved before it locked, as its row was taken for one that it might have made up | It locks first. The third fix showed this, by giving an older test 40001 |

Our first fix left 7 of 1,500 seeds failing. A step took its lock before it reported the stale values, and its next run then found the lock held. It now reports them whatever else it finds. Reporting them before it waited was wrong too: the comparison with PostgreSQL found a needless 40001 where a handler catches the refusal of that lock.

Then 9 of 1,800 failed, for a sixth reason. A rewind or a takeover loses reservations, so the counter did not show that a rival had committed a later value, and a COMMIT without its lock passed. Such a rival leaves a mark on the ceiling, for reads of the past. COMMIT now heeds that too.

A write that draws for the row that it is changing has used the value before it comes to the lock. It gets 40001 if the owner has none of the locks of its earlier run.

One seed of 800 still failed. We blamed that test, and tightened it to no effect. A trace showed that `RETURNING` takes another mode of lock than a blind change does, which we had not followed. Every lock that keeps a row to one transaction now counts. Otherwise it goes on, so that `WHERE id = (SELECT nextval(...))` still works.

A step gets 40001 in place of new values if it has asked its session something, which may have used them, or if a `setval` follows them. Values are given up only from format 14 on, since the last release does not know that message. Until then a step that has lost all its locks gets 40001.

We considered 40001 for the first two as well. A function that picks a counter's row by its new id would then fail nearly always beside others, where PostgreSQL does not.

Seeds 1,000 to 1,799 then passed, and are among the long storms. Each fix deals other runs, so the counts above compare only roughly. The mistakes are `keep-values-from-before-a-lock`, `lock-again-after-a-draw` and `judge-only-the-last-draw`.
