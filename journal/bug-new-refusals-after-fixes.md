# Refusals and delays that came with other fixes

Kind: bug. Area: committing. Status: open.

Two independent tests of 302133f3, run by models, found these. None needs a fault but the last, and none stores anything wrong. No fix has been tried.

| What happens | Since | Cause, and a fix to try |
|---|---|---|
| A trigger that sets a new name for each row ends its session after about 1,400 rows | 7958534e | The names of undone settings travel with each statement, and may take 48 KiB. Have the owner ask for the rest |
| `currval` gets 0A000 after a COMMIT that a deferred constraint failed | 1981c76f | A failed COMMIT does not say what it drew |
| `HAVING grouping()` over a subquery that calls a writing function gets 0A000 | f65f5e8a | Reported, and not tried again after 81e43d61 |
| Four transactions that lock in one order got 40P01 after nodes were killed, beside whole payments | Perhaps 1981c76f. Three runs of 72f09c61 had none | Not traced. Those payments took their rows in any order |

The first and third have tests: `known_bug_a_poll_in_a_with_that_is_used_twice_is_refused` and `known_bug_a_session_runs_out_of_names_for_settings`.
