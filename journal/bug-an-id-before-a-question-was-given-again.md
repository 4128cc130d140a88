# An id from before a question was given again

Kind: bug. Area: sessions. Status: fixed.

An independent test of transactions, run by a model, found this with no fault. An open transaction sent an INSERT with `RETURNING id`, a call and COMMIT together. The function needed more of its session, so it got 40001. The client had been told the id, and the next client was given it too.

**Cause.** The engine keeps no draw from before such a question, since no answer from before one is shown. But the session withheld those answers only in a whole transaction.

**Fix.** It also withholds those of the statements that go with an open transaction's COMMIT.

The test is `no_id_is_told_that_a_question_takes_back`.
