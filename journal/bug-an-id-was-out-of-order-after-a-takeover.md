# An id was out of order after a takeover

Kind: bug. Area: committing. Status: open.

An independent test, run by a model, saw it once in 3,224 commits under 34 overlapping faults. A query string ran step by step over three databases, with a savepoint. Its last call updated a row and then drew.
It committed id 4834 after others had updated that row and drawn up to 4852. It drew just after that database was taken over, and took 9 s, while a node was cut from the bucket. The balance was right.

So it kept a value from before [its lock](bug-a-blind-update-puts-no-ids-in-order.md) was lost or taken again. **The cause is not traced,** and 16 scripted cases and two more runs did not show it.

We guessed that a step which is sent again to a new owner keeps its reserved values, as `run_on` does not give them up. `a_step_that_outlasts_its_owner_keeps_no_id_from_before` kills the owner at 40 moments, and passes with and without that change, so we did not keep it.
