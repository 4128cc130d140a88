# A notice made a whole transaction conflict

Kind: bug. Area: sessions. Status: fixed.

A review of a3d88760's tests, by a model, listed it. A transaction that ran step by step got 40001 at every try if one of its notices showed a busy row, since COMMIT could [revise](revising-answers.md) rows but not notices.

From format 13 on they are revised too, by the `client_min_messages` of their time. Those of a statement that fails must still stay the same.

The test is `notices_are_those_of_the_run_that_commits`. The story `slow_reruns_end_in_time` used a notice to conflict for ever, and now uses a setting.
