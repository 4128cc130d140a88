# `SELECT now()` after a driver's BEGIN lacked an acknowledged commit

Kind: bug. Area: history. Status: fixed.

Found by an independent test of the core, run by a model.

psycopg sends BEGIN unasked. The nodes agreed on a moment, but the session kept the time of its BEGIN, unless its clock was behind by more than the agreement took. With one clock 80 ms behind, 28 moments of 60 lacked a commit that had been acknowledged before. A restore to one would have lost it.

If `now()` is a transaction's first query, nobody has seen its time, so it always takes the agreed one. That differs from PostgreSQL only in that the time is the query's and not the BEGIN's. The test is `a_moment_that_is_asked_for_after_begin_holds_every_commit_before_the_question`.
